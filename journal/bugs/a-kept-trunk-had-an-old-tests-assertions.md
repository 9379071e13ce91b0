# A kept trunk listed the assertions of an earlier episode's test

- **Found by:** A tester of stages, who had not written them.
- **How it showed:** An assertion was renamed in a late member's Python file. The next report had both names, the old one as never reached. 0ff946fc does the same.
- **Cause:** A member's sources are searched at its launch, which comes before the trunk, and what was found went straight into the cluster's table.
- **Fix:** They stay with the member until it boots, and so go if a copy replaces it. A report still has those of a member that never booted.
- **Test:** `a_stage_declares_no_assertions_of_machines_that_have_yet_to_boot`.
