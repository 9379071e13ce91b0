# A mount at `/var/run` hid a service's secrets

**Found by** the tester of the clients and connectors, a model.

**How it showed.** With `tmpfs: /var/run`, in an image that links that to `/run`, `/run/secrets` was empty.

**Cause.** Mounts were made in the order of their names. Docker's source sorts them by depth.

**Fix.** The agent sorts them by depth as it boots a member, so stored episodes and images' own volumes get that order too.

**Test.** `a_mount_through_a_link_hides_no_deeper_one`.

**Cost.** None.

**What failed, or was rejected.** Nothing.
