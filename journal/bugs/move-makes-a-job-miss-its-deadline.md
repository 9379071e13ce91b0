# A move made a job miss its deadline

- **Found by:** A tester, which was a model.
- **How it showed:** After a drain or a fork, the first pass over 512 MiB of shared memory took some 80 times as long on the clock.
- **Cause:** Shared pages were mapped anew with no page tables, and the host's faults were charged.
- **Fix:** A process gets its pages back, [off the clock](../disk-ways.md#upkeep), before it goes on.
- **Test:** `disk_ways::a_fork_slows_no_pass_over_shared_memory_or_a_file`.
