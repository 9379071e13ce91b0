# `retry` said `still_fails` of a correct program whose sweep had `finish`

**Found by** a model that tested `finish`. A server that recovers in 3 s, with `after = "5s"`, passed every branch and got `still_fails`. Without `finish` it got `fixed`.

**Cause.** The signal is a written fault, and those stay where they are while the drawn ones shift. So a shifted freeze ended a second before the driver's check.
Lengthened faults could do the same. And `retry` and `shrink` aimed the signal at the line before it, which could bring it sooner.

**Fix.** Shifts are the plans that a search could have drawn, and a search sends no such signal. So they have none, and range over a run of full length.
The aimed runs, the whole plan and the file's branches keep it. It follows no line, and keeps its distance from the last fault.

**Cost.** A sweep's `finish` does not shorten a retry's shifts. A program that recovers too slowly only after longer faults is found by the file's branches alone.

**Test.** `a_retry_moves_no_fault_into_the_checks_that_a_finish_sets_off`.
