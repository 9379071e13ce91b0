# pytest passed a crash loop beside any fault

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** A database could never start again, and the test had also killed a cache.
- **Cause:** A fault in force excused every service, and nothing undid it.
- **Fix:** The record names the undoings, and the plugin applies them before it waits, as the end of a run does.
- **Test:** `test_a_crash_loop_counts_unless_it_has_ended_in_the_body`.
- **Cost:** A test that ends while a service is failing runs on until that has recovered.
