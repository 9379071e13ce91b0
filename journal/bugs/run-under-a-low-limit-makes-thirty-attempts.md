# `run` under `ulimit -n 256` made 30 attempts

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** It printed `cannot start the guest kernel: Invalid argument` again and again. Under `ulimit -f` its agent died each time.
- **Cause:** A guest that cannot start is its host's fault, so the episode waited for a better host, which a farm on one machine never has.
- **Fix:** `up` and temporary farms refuse to start agents under a limit with which no guest can start, and name it.
- **Test:** `mishaps::a_run_says_at_once_which_limit_is_too_low`, which also runs an episode at the least limit.
- **Cost:** None.
- **Left:** A low `ulimit -v` fails after a few quick attempts, and does not name the limit.
