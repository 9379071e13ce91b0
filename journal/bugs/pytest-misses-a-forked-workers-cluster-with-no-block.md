# pytest misses a forked worker's cluster that has no block

- **Found by:** A tester of the clients, a model.
- **How it showed:** A worker calls `cluster.fork()`, and a member of that copy is killed. The test passes. It fails if the worker uses `with`, or if a thread or the test itself does the same with no block. 9b1f49ad judged no such cluster.
- **Cause:** `Watches.keep_record` (`watch.py`) tells the parent only as a block ends, and `note_fork` and `note_start` change only the child's memory.
- **Fix:** See [the rule](../excusing-a-cluster.md).
- **Test:** `python/tests/test_excuses.py`.
- **What failed, or was rejected:** A child told its parent of each cluster that it made and each report that it got. That was undone, since it brought [a false pass](report-that-kills-a-forked-worker-excuses-the-crash.md), [a false failure](fixtures-worker-gets-a-report-in-vain.md) and [cubic time](workers-forks-take-cubic-time.md). A check as the child exits was not built: a pool kills its workers, and the parent may still use the cluster.
