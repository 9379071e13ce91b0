# A branch that missed a drawn fault counted as passed

- **Found by:** The faults' author, a model, who left it.
- **How it showed:** A sweep's branch whose `corrupt` found no file passed, with a notice. A search did the same if any other fault of that branch had acted.
- **Fix:** Such a branch is `untried` in both. [The options](../orchestrators-faults.md#a-drawn-fault-that-finds-nothing) were weighed on paper.
- **Test:** `damage::a_branch_that_missed_a_drawn_fault_is_counted_apart_and_fails_nothing`, and the search's `a_process_that_never_gets_a_signal_is_no_pass`.
- **Cost:** Reports, verdicts and batches gain a field. With many faults in each branch, few branches count as passed.
