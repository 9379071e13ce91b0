# A branch's `reboot` did not keep its trunk going

- **Found by:** The tester of verdicts, a model.
- **How it showed:** The trunk had shut its verdict member down, and ended with "killed and not restarted".
- **Cause:** A trunk's outline had a shorter list of the faults that start a member than the verdict had.
- **Fix:** Both ask `Action::started_member`.
- **Test:** `a_branchs_reboot_keeps_its_trunk_going`.
- **Cost:** None.
