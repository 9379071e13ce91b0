# A missing file that arrived before the hand-in went unnoticed

- **Found by:** A tester, a model.
- **How it showed:** A run failed for a file that its host got while the evidence was collected. That was its verdict.
- **Cause:** The host's later answer outweighed the run's own miss.
- **Fix:** A run is void for its own miss. See [the rule](../void-runs.md).
- **Test:** `a_run_that_missed_a_program_does_not_count_though_its_host_gets_that_before_the_hand_in`.
