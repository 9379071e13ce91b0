# A driver that a `TERM` kills beside a survivor passes

- **Found by:** The model that mended [the case in which all die](driver-that-dies-of-a-term-under-wait-passes.md).
- **How it showed:** `a & b & wait` passes with `a` killed before its check, if `b` goes on or the script then runs another program.
- **Cause:** A bare `wait` gives 0.
- **Fix:** [A signal that reaches a checker must be expected](../signals-to-checkers.md).
- **At 0ff946fc:** `server & driver & wait`, with the server killed on purpose, makes the same run and is sound. A script can wait for each job by its id.
- **Test:** `no_drawn_script_passes_after_any_signal_that_is_not_expected`.
