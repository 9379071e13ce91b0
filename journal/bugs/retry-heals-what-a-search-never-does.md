# `retry` heals what a search never does

- **Found by:** A tester of the fix for a failure before the fork, a model. [That fix](retry-of-a-failure-before-the-fork-never-heals.md) brought it.
- **How it shows:** A search of a file with no sweep fails before the fork, under a fault that only a written branch undoes. `retry` says `fixed`, as `run` would, but a new search has the same finding.
- **Cause:** `Times::of` leaves the plan of the trunk out unless the file has a sweep, though a search has a default one.
- **Fix:** None yet, and no code was tried.
- **Test:** `reproducers/open/retry-heals-what-a-search-never-does.sh`.
