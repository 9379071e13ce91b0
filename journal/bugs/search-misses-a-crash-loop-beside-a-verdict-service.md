# A search misses a crash loop beside a verdict service

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false pass. A server never starts again after a drawn `kill`, and the tests end within two minutes. The sweep and the search exit with 0. 0ff946fc fails both.
- **Cause:** A loop at the verdict was `untried` once a drawn fault had come.
- **Fix:** Such a run [undoes its faults and waits](../crash-loops.md#what-a-tester-found) for the services that were looping.
- **Test:** `a_loop_after_a_drawn_fault_is_tried_with_the_faults_undone`.
