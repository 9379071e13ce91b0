# A backup misses a search's lost `no-verdict` run

- **Found by:** A tester of the operator's tools, a model.
- **How it shows:** The store loses the results behind a finished search's `no-verdict-1` folder. `backup` exits with 0, and `collect` leaves the folder out with no word. Both name a finding that is lost so.
- **Cause:** `Inventory::check_batch` looks at `findings`, and not at `SearchStatus::runs`.
- **Fix:** None yet, and no code was tried.
- **Test:** `reproducers/open/backup-misses-a-searchs-lost-no-verdict-run.sh`.
