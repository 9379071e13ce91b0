# A link that a job turned was mounted as it was

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A job pointed `./d/current` at a broken release, and the tests passed on the old one. Docker was not run.
- **Cause:** The link was followed when the file was loaded, so [no start](file-that-a-dependency-replaces-is-mounted-old.md) looked at it.
- **Fix:** A mount also has its path as written, if the links in that stay within the mounted folder. A start goes by it once it no longer leads to the first target.
- **Test:** `a_start_follows_a_link_of_this_machines_as_a_job_has_left_it` and `a_link_of_this_machines_that_stays_as_it_was_rules_out_no_mapping`.
- **Cost:** Episodes have a new field, `linked_subpath`, and each start looks up two more paths for such a mount. Once the link has been turned, [the rule on mappings](shared-subpath-through-a-link-mounts-the-link.md) holds for the volume.
- **What failed, or was rejected:** To go by the written path always would bring that rule on projects that never turn the link, and hide test templates behind it. It was not built.
- **Not covered:** [A link that is absolute at first, or leaves the folder](far-link-that-a-job-turns-is-mounted-old.md).
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
