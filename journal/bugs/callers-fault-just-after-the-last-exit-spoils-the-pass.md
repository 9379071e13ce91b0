# A caller's fault just after the last exit spoiled the pass (narrowed)

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A fault in the gap between the last exit and the stop gave `incomplete`. If it killed the verdict member, the replay differed.
- **Cause:** A caller's fault was noted as one that a pass needs. In the replay it is a planned one, so the kill ended the episode at the stop before the exit's news.
- **Fix:** It is noted as optional. A replay does not end as killed unless its recording did.
- **Left:** A caller's `signal` in that gap still gives `incomplete`, as does its replay. An optional signal may find no process, so marking it would let a replay
  pass where the run did not. Telling the two apart needs a new field in each fault.
- **Test:** `replay::a_callers_kill_just_after_the_last_exit_leaves_a_pass_that_replays`.
- **Cost:** None that is known.
