# A fork forgets pages that were only read

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A program reads a fresh anonymous mapping, sleeps over `fork_at`, and asks `mincore`. A forked branch hears that the page is not resident, and the same branch under `--branch` that it is, as on Linux.
- **Cause:** The host hands pages of zeroes down only where a mapping has had a written page. `hand_down_zeroes` (crates/guest/kernel/src/mm/census.rs) makes up for that in a process's fork, but not in the member's, and `residency` (mm/residency.rs) asks the host.
- **Fix:** A new copy of a member calls `hand_down_zeroes` for each space.
- **Test:** `memory::a_page_that_was_only_read_is_resident_in_each_branch`.
