# A removal while the log was away was undone

- **Found by:** The tester of operations, a model.
- **How it showed:** etcd was restored without `log/`, and an ended cluster was removed. When the log came back, the cluster was listed again, without its results.
- **Cause:** Only writes of a batch or of a live cluster counted as work, so the history with the removal was given up unseen.
- **Fix:** A caller's removal also deletes a key that never exists, and that write counts as work. Retention and expired leases still do not.
- **Test:** `a_callers_removal_is_work_that_no_late_log_may_undo_and_the_farms_own_is_not`.
- **Cost:** That case is now two histories, and needs a person.
