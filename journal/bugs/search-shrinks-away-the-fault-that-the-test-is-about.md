# A search shrank away the fault that the test was about

**Found by** a tester, a model.

**How it showed.** A failover test says "no failover" also if nothing is killed. So the finding lost the file's `kill`,
and its true fix got `still_fails`.

**Cause.** The shrinker got written and random faults as one plan.

**Fix.** A search's shrinks leave written faults as they are. See [keeping what the user
wrote](../written-faults-stay.md).

**Test.** `a_finding_has_the_files_faults_as_they_were_written`.
