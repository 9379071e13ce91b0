# A program that wrote and ran generated code by turns read 40 times too long

- **Found by:** A tester of other models' fixes, which was a model. No release had it.
- **Cause:** [Trapping stores to code](rdrand-spoils-replay-silently.md#trapping-stores-after-all) had a limit for each page and none for the process, and 4 to 10 µs of each pair of faults is charged. We had timed only large runtimes, in which that was lost.
- **Fix:** A process has 100 such closings, which is a millisecond at most by that figure. A wrong clock is worse than a replay that says it differs.
- **Test:** `telltales::code_that_is_written_and_run_by_turns_takes_few_faults`.
- **Cost:** After those, erased code goes unsearched again.
