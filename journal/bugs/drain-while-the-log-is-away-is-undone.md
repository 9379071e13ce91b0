# A drain while the log was away was undone

- **Found by:** A tester, a model, by reading. It then showed on a real farm.
- **How it showed:** etcd was restored without `log/`, and a host was drained. When the log came back, the host was `up`.
- **Cause:** A host's record counts as housekeeping, so the history with the drain was given up unseen.
- **Fix:** A drain and its undoing count as work, as [a caller's removal](removal-while-the-log-is-away-is-undone.md) does.
- **Test:** `a_drain_is_work_that_no_late_log_may_undo`.
- **Cost:** That case is now two histories, and needs a person.
