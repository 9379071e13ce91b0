# A mount at `/var` or `/var/lib` kept later volumes from being mounted

**Found by** the tester of the clients and connectors, a model.

**How it showed.** An image with `VOLUME /var/lib /var/log` never started, which was a regression: images' volumes had been ignored before. `find /` also listed each volume twice, and a read-only one could be emptied by its second path.

**Cause.** Volumes lay in the member's own tree, in `/var/lib/lockstep/volumes`, and were found by that path after earlier mounts had covered it.

**Fix.** A first boot moves them to a second root on the same disk, to which no path leads. Episodes still name the old folder in their `files`, so stored ones are unchanged.

**Test.** `volumes_are_reached_only_through_their_mounts`, with a restart, a relaunch and a wipe.

**Cost.** None measured.

**What failed, or was rejected.** Looking the old path up without regard for mounts would have left the second way into each volume.
