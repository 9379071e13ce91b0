# Drivers that a `TERM` killed under `wait` passed

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A verdict member that ran `a & b & wait` passed though a fault's `TERM` had killed both before their checks.
- **Cause:** A bare `wait` gives 0, and the rule for a killed driver looked only at pipelines. 9b1f49ad does the same.
- **Fix:** A shell may drop the code of a background job, which is known by its ignored `SIGINT`. A success within 1 s of a fault's end of one is a doubt, unless a check came between. An assertion that is hit is a check, and so is any other program that the shell runs to its end.
- **Test:** `a_success_after_a_death_whose_code_a_shell_may_drop_counts_only_if_that_is_expected`.
- **Cost:** `job & wait $!; [ $? = 143 ]` makes the same calls as the bug, and is `incomplete` if it ends there. It can run `sleep 1`.
- **What failed, or was rejected:** By argument: to count every death would take the pass from a program that checks its child's end by itself, and to accept only assertions would take it from `server & wait; cmp a b`. A tester, a model, showed that the first version knew a shell by its name, and so missed every script with a `#!` line. It now goes by the program's file.
- **Not covered:** A program that only tidies up passes for a check. So does [a driver that survives](driver-that-a-term-kills-beside-a-survivor-passes.md).
- **Regressions:** A tester, a model, found that a wrapper which passed the code on still left a doubt, and that a BusyBox applet which a shell had become counted as that shell. Both are mended, with cases in the test.
