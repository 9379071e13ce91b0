# The set workload outgrew the limit in minutes

**Found by** a tester, a model.

**How it showed.** After 38,000 operations the run was `incomplete`, though the store had lost writes.

**Cause.** One operation in 20 read the whole set, so the history grew with their square. At the limit, nothing was
checked.

**Fix.** Reads get rarer as the set grows, to about 25 elements for each operation. A member's histories are checked at
512 MiB, and recording goes on for 32 MiB more, which gives a joined check its time. See [one proof for all
histories](../one-proof-for-histories.md).

**Test.** `test_a_sets_history_grows_in_proportion_to_its_operations` and
`an_anomaly_before_the_limit_on_recording_fails_the_run`.
