# `exec` cut a child's late output with no word

- **Found by:** A tester of the recent fixes, which was a model.
- **How it shows:** After `exec > >(tac)`, a caller that reads at 2 MB/s gets 11 to 13 of 20 MB, and exit code 0. A fast one gets all, and 82a61bc gave none.
- **Cause:** It is what [the wait for children](exec-drops-output-that-goes-through-tee.md) leaves. That is bounded in time and in bytes, since nothing tells a filter from a daemon.
- **Considered:** To wait until the output is closed, as ssh does. But a caller of 82a61bc that starts a daemon would then hang. To count only the time in which the channel has room: `yes &` would hold a slow caller almost for ever.
- **Fix:** With [real pipes and one wait](../exec-pipes.md), a slow caller gets 32 MiB, and every cut is told. There is still a bound, and the exit code still stands.
- **Tests:** `exec_output::a_slow_caller_gets_all_of_a_childs_large_output` and `a_cut_is_told_whatever_makes_it`.
