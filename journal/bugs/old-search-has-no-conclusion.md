# A search that ended under 9b1f49ad had no conclusion

- **Found by:** The tester of the farm and its tools, a model.
- **How it showed:** Its `conclusion` was null for ever.
- **Cause:** That is stored only as a search ends.
- **Fix:** It is worked out from the search's state when the batch is first asked for. A list shows it from then on.
- **Test:** `a_search_that_ended_under_an_earlier_release_gets_its_conclusion`.
