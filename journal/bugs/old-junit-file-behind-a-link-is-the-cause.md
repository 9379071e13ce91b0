# An old JUnit file behind a link is the cause

- **Found by:** A tester of [the whole plan](../whole-plan.md), a model.
- **How it shows:** `results` names `/app/reports/junit.xml`, and `reports` is a link to `build`. Last week's failures in that file are the cause of a driver that died before it wrote another. The verdict is right.
- **Cause:** `old_reports::open` follows no link in an upload, since one could lead to the host's own files. So it finds no original to compare with.
- **Fix:** The path is first resolved a name at a time, through the member's image, files and volumes as it booted with them. No link is followed on the host.
- **Test:** `a_junit_file_behind_links_that_the_member_booted_with_is_no_cause`.
