# A driver's own check after a script's `wait` was `incomplete`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** `server & wait; cmp a b` was `incomplete` in shells that exec their last command. So was a Python driver that runs `server & wait` and then checks by itself. 9b1f49ad passes both.
- **Cause:** [The rule for a bare `wait`](driver-that-dies-of-a-term-under-wait-passes.md) took no ancestor of the dead process for a check.
- **Fix:** One that has become another program is a check. And there is a doubt only if all above the dead process are shells, `timeout`, `tini` or `dumb-init`.
- **Test:** Cases of `a_success_after_a_death_whose_code_a_shell_may_drop_counts_only_if_that_is_expected`.
- **Cost:** A script under any other wrapper, such as `su` or `make`, passes with its drivers killed, as in 9b1f49ad.
