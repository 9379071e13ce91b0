# A waiting service's mount point shows in a shared volume

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A job's `mkdir` failed, and a generator was skipped, since the name was there already. 9b1f49ad does the same. Docker was not run.
- **Cause:** Mounts are made at the boot, and Docker makes them at the start.
- **Fix:** None: it is open.
- **Test:** Its script, in `reproducers/open`.
- **What failed, or was rejected:** Such mounts were put off until the start. A tester, a model, then showed that a template in one never ran and its run passed, that `exec` wrote beneath it, and that its place counted as an unflushed write. It was undone.
