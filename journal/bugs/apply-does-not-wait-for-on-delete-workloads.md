# `apply` did not wait for `OnDelete` workloads

- **Found by:** A tester, which was a model.
- **How it showed:** The test began while none of a StatefulSet's pods was ready.
- **Cause:** `kubectl rollout status` refuses that strategy, so the wait was left out.
- **Fix:** The step waits until as many pods are ready as are wanted. See [the design](../other-tools-input.md).
- **Test:** `the_table_gives_a_cluster_whose_boot_is_shared_and_kept_and_whose_runs_replay`.
