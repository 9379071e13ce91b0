# Killed drivers in shell functions pass under `wait`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** `w & w & wait` passed with every driver killed before its check. 9b1f49ad does the same.
- **Cause:** [The rule](driver-that-dies-of-a-term-under-wait-passes.md) took one worker's exit for the check of another's driver. It also misses bash's subshells and `set -m`, which leave no `SIGINT` ignored, and wrappers that give another code.
- **Fix:** [A signal that reaches a checker must be expected](../signals-to-checkers.md).
- **At 0ff946fc:** In part: a process that waited for a dead one is no check. The rest is open, since nothing else that was considered tells a background job from one whose code is read.
- **Test:** `no_drawn_script_passes_after_any_signal_that_is_not_expected`.
