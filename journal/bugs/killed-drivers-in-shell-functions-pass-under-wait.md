# Killed drivers in shell functions pass under `wait`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** `w & w & wait` passed with every driver killed before its check. 9b1f49ad does the same.
- **Cause:** [The rule](driver-that-dies-of-a-term-under-wait-passes.md) took one worker's exit for the check of another's driver. It also misses bash's subshells and `set -m`, which leave no `SIGINT` ignored, and wrappers that give another code.
- **Fix:** In part: a process that waited for a dead one is no check. The rest is open, since nothing else that was considered tells a background job from one whose code is read.
- **Test:** Its script, in `reproducers/open`. The mended part is a case of `a_success_after_a_death_whose_code_a_shell_may_drop_needs_a_check_between`.
