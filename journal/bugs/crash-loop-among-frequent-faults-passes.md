# A crash loop among frequent faults passes

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false pass. A server always exits after 12 s, and another service is relaunched every 10 s until the verdict. 0ff946fc fails it.
- **Cause:** A fault came in each run, so no error counted.
- **Fix:** A run [undoes its faults and waits](../crash-loops.md#what-a-tester-found) for a service that would be looping if every error counted. pytest cannot wait, so [there every error counts](../crash-loops.md#what-a-wait-can-prove).
- **Test:** `errors_that_faults_excuse_are_tried_at_the_verdict`, `a_slow_loop_with_a_fault_in_each_run_is_no_pass` and `test_errors_count_though_a_fault_came_in_each_run`.
