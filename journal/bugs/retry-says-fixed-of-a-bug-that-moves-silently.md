# `retry` says `fixed` of a bug that moves while no line does

- **Found by:** The model that mended `retry`. Another model showed it.
- **How it shows:** A restart at 65 s tears the old program's file, and one at 101 s tears the new one's. `retry` exits with 0. It does not if the program prints a line as the rewrite begins.
- **Cause:** A fault is aimed at its old time and at lines of output, and neither leads to the new moment.
- **Fix:** The new programs also get the faults [at times all over the run](../evidence-for-a-fix.md#shifts), with the old ones as a control. That now takes in [the last quarter and the set-up](../evidence-for-a-fix.md#margins), and [bursts of work](../evidence-for-a-fix.md#bursts).
- **Test:** `findings::a_bug_that_has_moved_in_silence_still_fails`, four in the search's `evidence.rs`, and `a_brief_bug_that_moves_with_no_line_is_found_by_its_work`.
- **Cost:** Two and two thirds more runs of the new programs for each, one more with several faults, and up to 20 in all for bursts.
- **What is left:** The times are a sample. The first script's bug of 0.2 s is now found. One of 40 ms still lies between them, as `reproducers/open/retry-says-fixed-of-a-bug-that-moves-silently.sh` shows.
  One that is open up to the run's end gives the same results as a correct program with a last check.
  No sample can close that. A program may fail only after a fault at one instant that it computes, and run exactly as a correct one under every other plan.
- **Since then:** It stays a limit. `fixed` prints the widest gap between the times that the new programs survived, and the times near a run's ends at which a failure was excused.
