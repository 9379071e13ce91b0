# A drawn loop of a service that needs the tests fails

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false failure. A worker polls a mock in the verdict service, and keeps exiting because a drawn partition stands at the verdict. The mock is gone when the partition is undone, so the worker "keeps exiting". 0ff946fc does the same.
- **Cause:** Only [a wait with the faults undone](../crash-loops.md#what-a-tester-found) tells a real loop from a client's, and the tests have ended by then.
- **Fix:** The wait [can clear any service, but fails only one that looped by itself](../crash-loops.md#what-a-wait-can-prove) while the tests ran. Any other makes the run `incomplete`, and the reason names `may_crash`.
- **Test:** `a_loop_that_the_end_of_the_tests_could_explain_is_no_failure`.
