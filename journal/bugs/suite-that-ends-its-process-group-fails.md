# A suite that ended its process group failed

**Found by** a tester, a model.

**How it showed.** `kill 0` in a suite's trap gave the exit code 143.

**Cause.** The suite was in the process group of Lockstep's program.

**Fix.** It has a group of its own.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_suite_may_signal_its_own_process_group`.
