# A file that a dependency replaces is mounted as it was

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A service that mounts a single file gets its old contents if a job that it waited for replaced that file, as `sed -i` does.
- **Cause:** Probably that the mount is made at the boot, before the service's start. 9b1f49ad does the same. Docker was not run.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.
