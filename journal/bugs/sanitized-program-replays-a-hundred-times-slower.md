# A program under AddressSanitizer replayed a hundred times slower

- **Found by:** A tester of other models' fixes, which was a model.
- **How it showed:** Two threads that sort with `qsort` ran for 2 s and replayed in 108 s. 4f9a60a0 took 1 s. No release had this.
- **Cause:** [The second look at code that reads itself](code-that-reads-itself-spoils-replay.md) sent every leg that could not be undone to the shadow, where each return from another page is a trap.
  That took in all programs with a mapping of over 64 GiB, with over 10,000 mappings, or with legs that write over 256 MiB.
- **Fix:** A long mapping was left without guards since it cannot be listed, but an undo lists nothing. It is now guarded for as long as the undo lasts, so those replays are quick and exact.
  In the other two cases a page's shadows get 200,000 traps in all, and then the patch goes on with no way back.
- **The limit of an undo** is 32 MiB again. At 256 MiB, a loop that writes all over 512 MiB replayed in 37 s where 4f9a60a0 took 2 s, since each place copied that much.
  The lower limit alone was a wrong guess, and gained nothing that could be seen. So a page whose burst has once been past undoing now goes straight to its shadow.
- **Test:** `telltales::a_loop_with_such_stores_that_calls_other_pages_is_not_left_to_a_shadow`. Without the fix, each of its three replays was stopped after 25 s. The sorting program now replays in 2 s, in a debug build.
- **Cost:** [One kind of loop](loop-that-reads-itself-and-calls-out-spoils-replay.md) differs again, where it had been exact and thousands of times slower.
