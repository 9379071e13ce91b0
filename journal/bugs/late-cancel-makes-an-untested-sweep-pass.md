# A late `cancel` made a pass of a sweep whose faults never acted

**Found by** the tester of the core under faults, a model.

**How it showed.** A sweep's one branch was untried. A `cancel` came while its verdict was on its way, and `run` exited with 0.

**Cause.** Flawed sweeps were listed only for a batch in the state `finished`. A cancelled batch with all its verdicts is concluded like a finished one, and its list was empty.

**Fix.** The list is made whenever every episode has its verdict.

**Test.** `a_cancel_that_finds_nothing_left_to_stop_makes_no_pass_of_an_untried_sweep`.

**Cost.** None.

**What failed, or was rejected.** Never letting a cancelled batch pass. A cancel that stopped nothing would then hide whole results, failures too.
