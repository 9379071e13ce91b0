# An interrupt as a search ended lost all its findings

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** One SIGINT during the replays for evidence left no folder and no `search.json`.
- **Cause:** The replays came before any folder was written, and a signal after the search's end counted as the second.
- **Fix:** Findings are saved first, and their evidence is added in place. The first interrupt only cancels the replays. See [the design](../failures-stand.md).
- **Test:** `an_interrupt_during_the_replays_for_evidence_costs_a_search_only_that` in `late_mishaps.rs`.
