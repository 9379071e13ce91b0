# All runs of a retry had one chance, if the failure was a branch of a shared boot

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** A program that kept its bug and drew one more number was `fixed`, 30 to 0, for 6 failures of 10.
- **Cause:** Such a branch's fork has a seed that replaces the run's.
- **Fix:** `Episode::with_one_seed` stores that seed as a difference. Retries and `branch.toml` use it. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `planted::no_change_that_keeps_a_bug_is_taken_for_a_fix`, and `findings::the_file_of_a_branch_that_shared_a_boot_has_its_chance_and_another_with_another_seed`.
- **Cost:** A `branch.toml` that an earlier version wrote still ignores `--seed`.
