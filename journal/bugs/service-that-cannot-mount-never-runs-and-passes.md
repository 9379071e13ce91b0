# A service that could not mount never ran, and passed

**Found by** a model that tested verdicts. With `restart: unless-stopped` and a `tmpfs` option that the guest refused, the command ran 0 times.

**Cause.** The kernel put every later start off until the mounts were done, and the agent took a minute's silence for a recovery.

**Fix.** The kernel says that it cannot mount, and that fails the run whatever the policy or `may_crash`, as a failed `post_start` hook does.

**Test.** `compose::ledger::each_service_must_start`.

**Cost.** Not taken: to fail each start anew and let the loop be judged. That takes minutes, and `may_crash` would excuse it. A mount that fails only for a disk fault now fails the run too; that was not seen.
