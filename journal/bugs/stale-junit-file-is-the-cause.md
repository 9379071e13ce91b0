# A stale JUnit file is the cause

- **Found by:** A model that tested verdicts. 9b1f49ad has it too.
- **How it shows:** A project's folder still has the `junit.xml` of an earlier run, and the driver dies before it writes one. The episode fails, but its cause and its JUnit cases are the old file's, and the driver's last line is dropped. So it may be muted, or not `new`.
- **Cause:** Any JUnit file among a member's `results` is read, and nothing in a folder of results says whether the run wrote it.
- **Fix:** None: it is open, and nothing was built. To add the last line as a failure would list one more for each runner whose report is not known here. A file's date is no evidence, since an episode's `date` and clock faults move it.
  The guest kernel would have to say which collected files were written, also by another member through a shared mount. Until then, name a path that no upload has, such as `/tmp/junit.xml`.
- **Test:** `reproducers/open/stale-junit-file-is-the-cause.sh`, which is expected to fail.
