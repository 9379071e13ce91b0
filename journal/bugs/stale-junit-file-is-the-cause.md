# A stale JUnit file is the cause

- **Found by:** A model that tested verdicts. 9b1f49ad has it too.
- **How it shows:** A project's folder still has the `junit.xml` of an earlier run, and the driver dies before it writes one. The episode fails, but its cause and its JUnit cases are the old file's, and the driver's last line is dropped. So it may be muted, or not `new`.
- **Cause:** Any JUnit file among a member's `results` is read, and nothing in a folder of results says whether the run wrote it.
- **Before the fix:** To add the last line as a failure would list one more for each runner whose report is not known here. A file's date is no evidence, since an episode's `date` and clock faults move it.
  The guest kernel would have to say which collected files were written, also by another member through a shared mount. Until then, name a path that no upload has, such as `/tmp/junit.xml`.
- **Fix:** The agent leaves out a collected JUnit file whose bytes are those of the image or the uploads at that path, or at its place in a volume. Asking the guest kernel was passed over, since it does not know who wrote a shared volume's file. Leaving the file out, and not marking it, also keeps it from CI systems that read every XML file under `out/`.
- **What is left:** A path that leads through a link is not matched, so its old file still counts. A runner that writes the very same bytes again loses its file, and its output gives the cause.
- **Test:** `failures::a_junit_file_that_the_member_booted_with_is_no_cause` and `compose::mounts::a_junit_file_in_a_mounted_folder_counts_once_it_is_written`.
