# A steered failure comes back only in a replay

- **How it shows:** The `branch.toml` of a failure behind twelve draws was `incomplete` in 3 runs of 3, and `retry` saw it in 0 of 300 runs of the old program, so it said that it could not tell.
- **Cause:** A search steers by forking between two draws, which may be 70 µs apart. A new run is charged other computing, so its draws fall on other sides of those forks, and it may end before them.
- **What was done:** The reason for such an `incomplete` now names the later fork and `replay`. Making it a pass was passed over, since the program still has its bug.
- **Fix:** `get_random()` has a generator of its own, whose key comes from the run's seed. A record says after how many draws each key came into use, and a finding's `branch.toml`
  has those counts as the `draws` of its forks. The agent gives a kernel all such keys at its boot, so time plays no part. Another `--seed` still gives other numbers.
- **Rejected:** A list of the drawn numbers, which has no bound. Keys in the member's table, which every later fork and seed would share.
- **`retry`** has the counts too, if the failure had no faults. So its run with the failure's own seed says `still_fails`. It cannot say `fixed`, and must not: one more draw in a new program would pass for a fix.
- **Test:** `findings::a_steered_failure_comes_back_however_long_its_program_takes_to_draw`.
- **Cost:** A seed gives other numbers than in earlier releases.
- **What is left:** Threads of one member share the count, so they must draw in the same order. Test commands are still drawn by time.
