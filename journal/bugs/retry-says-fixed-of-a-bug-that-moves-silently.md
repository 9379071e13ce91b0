# `retry` says `fixed` of a bug that moves while no line does

- **Found by:** The model that mended `retry`. Another model showed it.
- **How it shows:** A restart at 65 s tears the old program's file, and one at 101 s tears the new one's. `retry` exits with 0. It does not if the program prints a line as the rewrite begins.
- **Cause:** A fault is aimed at its old time and at lines of output, and neither leads to the new moment.
- **Fix:** The new programs also get the faults [at times all over the run](../evidence-for-a-fix.md#shifts), with the old ones as a control. That now takes in [the last quarter and the set-up](../evidence-for-a-fix.md#margins).
- **Test:** `findings::a_bug_that_has_moved_in_silence_still_fails`, and four in the search's `evidence.rs`.
- **Cost:** Two and two thirds more runs of the new programs for each, and one more with several faults.
- **What is left:** The times are a sample. With 30 runs a bug that is open for under a 32nd of the run can lie between them, as `reproducers/open/retry-says-fixed-of-a-bug-that-moves-silently.sh` shows.
  One that is open up to the run's end gives the same results as a correct program with a last check.
