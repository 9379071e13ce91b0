# A watched episode turned into "Not found", and replays looked like recurrences

- **Found by:** The tester of the page, which was a model, in Chromium.
- **How it showed:** The view went when its attempt was lost. Each replay was a red column of History.
- **Cause:** The farm keeps nothing of a lost attempt, and the script reloaded at any refusal. A replay is a batch like any other.
- **Fix:** The view stays, says that the run has gone, and links to its batch. A replay's column is marked and grey.
- **Test:** `test_page.py`, `test_an_attempt_that_is_lost_stays_in_view_and_leads_to_the_next` and `test_a_replay_is_no_recurrence_and_no_reader_is_offered_one`.
- **Rejected:** To lead to the next attempt, for which the store would have to keep every lost id.
