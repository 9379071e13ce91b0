# pytest gives up on a slow client that has recovered

- **Found by:** A tester of the last fixes to verdicts, a model.
- **How it shows:** A test kills a database and advances by six minutes. A sound client exits 110 s after it has lost that. The test fails with "app keeps exiting with errors", though the client runs well once the plugin has undone the kill. It passed before c1ac2fcd. Likewise `run` is `incomplete` if such tests end 150 s before the `limit`.
- **Cause:** Since c1ac2fcd such a client must run for 220 s. `LONGEST_DISTURBED_NS` in `services/recovery.rs` fits twice into the plugin's five minutes, but the run that is under way at the undoing may fail too, so it takes up to three times.
- **Fix:** [A run ends at its verdict](../crash-loops.md), and a loop is three errors in a row. This client has three, of which the kill excuses one. Under pytest [that one counts too](../crash-loops.md#what-a-wait-can-prove), since a real loop looks the same. So the test fails, and says to bring the database back or to give `may_crash`.
- **At 0ff946fc:** It is open, and was found too late for an attempt.
- **Test:** `test_a_slow_loop_counts_from_its_third_error_even_under_a_fault`.
