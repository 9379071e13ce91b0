# `shrink` kept a fault that only moved a moment

**Found by** a run of `.ci/run`, and traced by a model.

**How it showed.** `a_search_hands_over_a_shrunk_failure_that_replays` got three faults where two will do. So did 2 of 37 more such searches.

**Cause.** There were two. A freeze held a member in its repair until the next kill, and without it that kill came too late. And a kill that followed its cue by 1.7 ms got ahead of it once an earlier fault was dropped, so the line never came.

**Fix.** A freeze is also dropped together with its time, if the next fault is of the same member. A fault that follows its cue within 20 ms is tried 20 ms later, if the line did not come.

**Test.** `shrinking_drops_a_freeze_that_only_held_the_moment` and `a_fault_that_may_have_got_ahead_of_its_cue_comes_a_little_later_once`. The first test is unchanged.

**Cost.** One more try for each such fault. The other members get less time between the faults around that freeze.

**What failed, or was rejected.** One job in place of four does not make that search repeat: eight runs took three different numbers of branches.
