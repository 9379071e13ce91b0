# `why` counted a fork whose checks were not made as one that did not fail

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** It was read in the code.
- **Cause:** Only a lost fork was refused.
- **Fix:** It exits with 3, unless the fork only lacked a fault. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `findings::why_takes_no_fork_whose_checks_were_not_made_for_a_pass`.
