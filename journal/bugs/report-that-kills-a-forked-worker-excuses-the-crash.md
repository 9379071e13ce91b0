# A report that killed a forked worker excused the crash

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A false pass. A `multiprocessing.Process` makes load with `cluster.exec`. A member crashes, the worker dies of `ClusterEnded`, and the test, which only joins it, passes. 214ac94f brought it; 9b1f49ad is right.
- **Cause:** `Watches.tell` passed on a child's `is_over` for any cluster, also one that the parent made.
- **Fix:** That part of 214ac94f is undone.
- **Test:** `test_a_forked_workers_report_neither_excuses_nor_blames`.
- **Cost:** [A worker's cluster that has no block](pytest-misses-a-forked-workers-cluster-with-no-block.md) is not judged.
