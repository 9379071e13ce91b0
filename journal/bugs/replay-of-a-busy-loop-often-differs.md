# About one replay in ten of a plain C loop gave up before its place

- **Found by:** The tester of guests and replays, a model.
- **How it showed:** A loop that writes 8 MiB and calls `snprintf` passed, and its replay exited 3 with "did not come to the place". Other replays took 20 to 40 times as long as their runs.
- **Cause:** There were two. Under `strace`, four slow replays of four had a `SIGTRAP` at every visit to the site.
  1. A run picks twelve words that should tell one round from the next, from those that changed while it watched. But its copy is from another point of the round. Deep in `snprintf`, return addresses and the like differ from that copy, and yet are the same at each visit. By the code they outrank the count.
  2. A wrong visit counted as 4 µs of the leg if the group of pages that differed last time had not changed. With a heap that changes once in 100,000 rounds, a round of 100 ns counted 40 times over, and the limit is 20. So a replay that was on its way was called astray.
- **The commit:** 0feaa9d0, by reading and not by bisecting. Both causes are in 4f9a60a0. There the second try, in a shadow, had a trap for each return into the page, and each of those earned time. So it crawled on, which fits the tester's six replays that had not ended. Once a shadow covered the pages that its loop calls, the second try gave up too.
- **Fix:** No trap that the search causes counts as a sign of a miss. It gives up when the program's own time is spent, when its whole state has come round, or after more traps than the leg could have had rounds.
  And a place now has a sum over all that changed in up to six pages. The comparator adds that up in line, only if every other probe agrees. So it no longer matters which word counts.
- **Test:** `library_loops::a_loop_whose_count_hides_among_changing_words_replays`, which is built to have both causes. The first test, the script's loop with sixteen stops, passed without the fix.
  `library_loops.c` was also run 1,000 times with drawn sizes, timers, threads, calls and compiler flags, six at once on three cores, and all replayed. So did five of Java's collectors, Go, Node and ThreadSanitizer, once or twice each.
- **Cost:** Up to about 110 bytes more for a place. A replay that has truly gone astray, in a loop that traps in each round and never repeats, takes longer to say so. Neither was timed.
- **Rejected on paper:** Stepping a whole round in the run, to compare two visits to the same site. That is hundreds of steps for `snprintf`, at every place.
- **Wrong guess:** Steps from a copy, and counted calls, since both are new. Neither has a part in it.
