# Pytest waited a real minute after each test

- **Found by:** A tester of Compose projects and pytest, a model.
- **How it showed:** A service had exited once at its boot, and a fixture kept a connection through `forward`. Each test took 60 s, and 0.4 s in 9b1f49ad.
- **Cause:** The check after the body [ran the cluster on](crash-loop-passes-a-short-pytest-test.md) for that service's recovery, while the connection forbade warps.
- **Fix:** Under a hold of the test's own process, that wait is left to the teardown's check. A fixture's `remove()` at first spared the cluster that check, as a tester showed, and no longer does.
- **Test:** `test_a_crash_loop_counts_though_a_fixture_holds_the_cluster_and_removes_it`.
- **Cost:** A crash loop in such a test is an error of its teardown, and no failure of its body.
- **Regression:** A tester, a model, found that the check at `remove()` then judged what a fixture's orderly stop had done. It now comes as the last hold ends: `test_a_fixture_may_break_a_cluster_that_has_recovered_and_remove_it`.
