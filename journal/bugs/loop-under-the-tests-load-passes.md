# A crash loop that needs the tests' requests passes

- **Found by:** [The check of the upgrade from 0ff946fc](../upgrading-from-0ff946fc.md), by a model.
- **How it shows:** A false pass. After a sweep's `relaunch`, a stale lock makes a server exit at every request. It has ten errors in a row when the tests exit with 0, and the branch passes. The same fault, planned in the file, gives `incomplete`.
- **Cause:** After a random fault, [the run waits](../crash-loops.md#what-a-wait-can-prove) to see whether the service recovers. The tests have ended by then, so nothing sends a request, and the server stays up.
- **Fix, in part:** The wait no longer clears a service whose last three errors came with no random fault active. That branch is `untried`. It is not `incomplete`, because a sound client makes the same run if its server is still starting after a late fault, and one such branch would fail its sweep. A sweep of 40 over the broken server went from 40 passes, as at 0ff946fc, to 40 `untried` and exit code 1. One over a sound client whose server takes 6 s to start went from 40 passes to 35, and still exits with 0.
- **Why it is open:** If a random fault is still active at the verdict, the errors look like those of a sound client whose server is down. Only a second run of the tests could tell the two apart. And a sweep in which only some branches are `untried` exits with 0.
- **Test:** `a_loop_that_needs_the_tests_is_not_cleared_by_their_end`, and [the reproducer](../../reproducers/open/loop-under-the-tests-load-passes.sh) of what is left.
