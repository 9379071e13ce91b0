# pytest misses what a shared pool does

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false pass. A module's fixture has a pool of forked processes. A worker's copy of a cluster crashes, or its last `exec` ends a member, and the test passes.
- **Cause:** Each test had its own file of events, which a worker got only by being forked in that test. Each process kept its own list of the clusters that last ran a command.
- **Fix:** The session has one file, and both facts are events in it.
- **Test:** `test_what_a_pool_does_counts_for_the_test_that_is_running`.
