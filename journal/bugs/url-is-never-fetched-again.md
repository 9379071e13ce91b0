# A URL that was in use was never fetched again

- **Found by:** A tester of suites for kind.
- **How it showed:** It was read from the code. A `latest` manifest would stay as it was first fetched, and so would a Helm repository's index, which then lacks the chart that the user has just added.
- **Cause:** Each use extended the copy's life.
- **Fix:** A copy is fresh for a day, and only for the same list of `urls`. It still serves, with a notice, if its server fails.
- **Test:** `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails`.
