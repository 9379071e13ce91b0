# A `restart` just after the last exit ran the verdict member again

**Found by** a model that tested recent changes to verdicts. Within one latency of the exit, the second run decided the episode.

**Cause.** The restart overtook the news of the exit, which was then dropped.

**Fix.** Exits and restarts are kept with their times. The episode is done at the first time at which every verdict member stood exited with 0.

**Test.** `a_restart_that_overtakes_an_exit_undoes_only_a_success_that_was_not_the_last`. It replaces
`a_restart_that_overtakes_an_exit_undoes_a_success_and_never_a_failure`, which asserted the bug, and keeps its cases with a second verdict member.

**Cost.** The member has booted again by the stop, so the report has no exit code for it.
