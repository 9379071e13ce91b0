# A pytest test runs into later planned faults

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** A test ended at 6 s, with a service that had exited once at its start. It failed for what a `crash` at 29 s did to another service.
- **Cause:** The plugin [runs the cluster on](crash-loop-passes-a-short-pytest-test.md) until that service has recovered. It undoes the faults in force, but later ones still come, and any failure counts, also that of a node which the test had killed for good.
- **Fix:** [pytest looks for a loop once](../crash-loops.md), as the body ends, and no longer runs the cluster on.
- **At 0ff946fc:** A run [does this rightly](run-past-its-verdict-fails-a-sound-system.md), but a caller has no way to say that its checks are over.
- **Test:** `test_no_later_fault_and_no_teardown_counts_against_a_service_that_has_restarted`.
