# A backup misses a search's lost `no-verdict` run

- **Found by:** A tester of the operator's tools, a model.
- **How it shows:** The store loses the results behind a finished search's `no-verdict-1` folder. `backup` exits with 0, and `collect` leaves the folder out with no word. Both name a finding that is lost so.
- **Cause:** `Inventory::check_batch` looked only at `findings`. `collect` took any missing run with no verdict for one that was lost with its host.
- **Fix:** Both take `SearchStatus::stored_runs`. `SearchStatus::runs` would not do, since a run that was lost with its host was never stored, and every backup would fail for it. The store's list of kept runs tells the two apart.
- **Test:** `reproducers/mended/backup-misses-a-searchs-lost-no-verdict-run.sh`.
