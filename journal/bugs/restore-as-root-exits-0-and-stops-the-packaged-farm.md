# A restore as root stops a packaged farm

- **Found by:** A tester, a model.
- **How it shows:** `lockstep restore`, run by root on the store of a controller that has its own user, exits with 0 and leaves folders that the controller cannot write to: after a lost store no controller can lead again, and after an intact one the restored results are never deleted.
- **Cause:** Read. crates/farm/store/src/draft.rs makes files and folders as the caller, and crates/cli/src/nodes/backup.rs never compares that with the store's owner.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a restore acts as the owner of the store's folder, or refuses before it changes anything. The manual needs a command that works with the packaged unit.
- **Test:** [its reproducer](../../reproducers/open/restore-as-root-exits-0-and-stops-the-packaged-farm.sh).
