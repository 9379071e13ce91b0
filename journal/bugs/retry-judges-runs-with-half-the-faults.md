# `retry` counted the failure of a run that had only the first faults

**Found by** a model that tested recent changes to verdicts. A mended program `still_fails`, since the run with the `signal` and not yet the `relaunch` timed out.

**Cause.** Any failure of a trial's run counted, also of one that only looked for the next fault's moment.

**Fix.** Such a failure counts only if it came before that moment, and is not a verdict member's kill. Otherwise the trial goes on.

`shrink` had the same mistake: it dropped a `heal` with the second of two partitions, and kept the timeout that the first then gave. For a timeout,
an undoing now passes to an earlier fault that it also ended.

**Test.** `a_run_that_fails_for_want_of_its_later_faults_is_no_failure` and `shrinking_a_timeout_leaves_no_fault_without_the_heal_that_ended_it`.

**Cost.** A trial that fails may take more runs.
