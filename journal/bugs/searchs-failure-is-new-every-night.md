# A search's failure was new every night

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** Its first batch was always tonight's.
- **Cause:** Only verdicts left fingerprints, and a search has none.
- **Fix:** Findings leave them with each snapshot. Older searches are read from their last snapshot. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `findings::what_a_search_found_is_not_new_the_next_night_and_its_folder_has_its_counts`.
