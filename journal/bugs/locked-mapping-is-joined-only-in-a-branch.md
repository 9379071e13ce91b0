# A mapping that had been partly locked was joined only in a branch

- **Found by:** The tester of the core, which was a model.
- **How it shows:** The branch lists the mapping in fewer lines than its replay, so `replay` exits with 3, though `not_replayable` is null. A fuzzer of mappings met it in 2 of 250 branches, with charged and with free computing.
- **Cause:** A child's regions lost `locked` without being merged. They were merged when something next rewrote their records, which a write to the file does in a fork of the member and not in its replay.
- **Fix:** A child's regions are merged as they are unlocked.
- **Test:** `replay::a_mapping_that_a_parent_had_partly_locked_is_the_same_in_a_branch_and_its_replay`. Its program does not replay without the fix.
- **Cost:** Such a child lists the mapping in one line, where Linux keeps its parent's pieces.
