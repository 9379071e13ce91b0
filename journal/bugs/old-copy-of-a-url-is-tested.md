# An old copy of a URL was tested

- **Found by:** A model that compared the manual with its promises.
- **How it showed:** A suite got what a URL had held up to a day before, or at any earlier time if its server failed.
- **Cause:** Copies served for a day, and stood in for a server that failed.
- **Fix:** Each command fetches each URL once, and fails if it cannot. See [the design](../nodes.md).
- **Test:** `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails`.
