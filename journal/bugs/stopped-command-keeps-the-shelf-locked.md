# A held lock on the shelf hung every run with a `fork_at`

- **Found by:** A tester, which was a model.
- **How it showed:** While another process held the lock of `trunks-v1`, `run` waited with no word. A command that is stopped at that moment would hold it, as in a paused container that shares the cache. The test takes the lock itself.
- **Cause:** The wait for the lock had no end, though the shelf is only a cache.
- **Mended:** It ends after 5 s, by the code that folders of results already had, and the episode boots.
- **Cost:** Each boot then waits twice: to look for a trunk, and to offer its own.
- **Test:** `stored_trunks::a_command_that_is_stopped_with_the_shelfs_lock_costs_another_only_a_boot`.
