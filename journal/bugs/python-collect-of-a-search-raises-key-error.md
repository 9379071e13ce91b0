# Python's `collect` of a search raised `KeyError`

- **Found by:** A tester of the clients, a model.
- **How it showed:** A search was submitted with `--batch s --detach`. `farm.collect("s", out="out")` wrote the results, and raised `KeyError: 'folder'`.
- **Cause:** `Farm._reports` took each line for a report, and a search prints `search.json`.
- **Fix:** It raises a `LockstepError` that says where the findings are.
- **Test:** `test_collecting_a_search_says_where_its_findings_are`.
- **Cost:** None.
- **What failed, or was rejected:** To give the findings' reports was not built: a search that got no verdict would give none, and look like a pass.
