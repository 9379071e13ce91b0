# A crash loop that needed the tests' requests passed

- **Found by:** [The check of the upgrade from 0ff946fc](../upgrading-from-0ff946fc.md), by a model.
- **How it showed:** After a sweep's `relaunch`, a stale lock made a server exit at every request. It had ten errors in a row when the tests exited with 0, and the branch passed. The same fault, planned in the file, gave `incomplete`.
- **Cause:** After a random fault, [the run waits](../crash-loops.md#what-a-wait-can-prove) to see whether the service recovers. The tests have ended by then, so nothing sends a request, and the server stays up.
- **Fix:** The wait clears no service that was looping at the verdict. That branch is `untried`. It is not `incomplete`, because a sound client makes the same run if its server is down, and one such branch would fail its sweep.
- **The first fix** did so only if the last three errors came with no random fault active. A sweep of 40 over the broken server went from 40 passes to 40 `untried` and exit code 1. One over a sound client whose server takes 6 s to start went from 40 passes to 35. But any fault that was still active, even of another member, let the broken server pass. Only a second run of the tests could tell the two apart, so both now get the safe answer.
- **Cost:** A sound client that keeps exiting at the verdict, since a random fault has its server down, no longer passes that branch. A sweep in which only some branches are `untried` still exits with 0.
- **Test:** `a_loop_that_needs_the_tests_is_not_cleared_by_their_end` and `a_loop_that_needs_the_tests_does_not_pass_for_a_random_fault_that_is_still_active`.
