# A caller's fault just after the last exit spoiled the pass

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A fault in the gap between the last exit and the stop gave `incomplete`. If it killed the verdict member, the replay differed.
- **Cause:** A caller's fault was noted as one that a pass needs. In the replay it is a planned one, so the kill ended the episode at the stop before the exit's news.
- **Fix:** It is noted as `by_caller`, and no verdict waits for such a fault. A replay does not end as killed unless its recording did.
- **Tried, and undone:** Noting it as optional. An optional signal may find no process, so the replay of an `incomplete` run passed. Leaving only signals as they were left the bug for them.
- **Test:** `replay::a_callers_fault_just_after_the_last_exit_leaves_a_pass_and_each_run_replays`. Its last case failed under that attempt.
- **Cost:** A fault has one more field. Leaving it out when false broke the link, whose encoding has no names.
