# `cp` just after a restart gave an empty volume

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** The cluster was paused, and the copy was of the folder beneath the mount.
- **Cause:** A boot mounts in a task, which had not run.
- **Fix:** That task runs before a look. If it must wait for a shared volume, the copy is refused and says so.
- **Test:** `a_copy_just_after_a_boot_has_the_volume_or_is_refused`.
- **Cost:** None.
