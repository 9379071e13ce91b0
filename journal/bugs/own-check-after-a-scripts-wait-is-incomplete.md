# A driver's own check after a script's `wait` is `incomplete`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** `server & wait; cmp a b` was `incomplete` in shells that exec their last command. So is a Python driver that runs `server & wait` and then checks by itself. 9b1f49ad passes both.
- **Cause:** [The rule for a bare `wait`](driver-that-dies-of-a-term-under-wait-passes.md) took no ancestor of the dead process for a check.
- **Fix:** In part: one that has become another program is a check. The driver is open. It makes the same calls as `timeout 60 ./test.sh`, whose false pass is worse.
- **Test:** Its script, in `reproducers/open`. The mended part is a case of `a_success_after_a_death_whose_code_a_shell_may_drop_needs_a_check_between`.
