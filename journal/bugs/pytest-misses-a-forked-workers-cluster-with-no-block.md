# pytest missed a forked worker's cluster that had no block

- **Found by:** A tester of the clients, a model.
- **How it showed:** A `multiprocessing` worker called `cluster.fork()`, and a member of that copy was killed. The test passed, unless the worker used `with`. 9b1f49ad judged no such cluster.
- **Cause:** A child told its parent of a cluster only as it removed it.
- **Fix:** A child also tells of each cluster that it makes and each report that it gets, and the parent reads the record itself.
- **Test:** `test_a_forked_workers_cluster_is_judged_without_a_block`.
- **Cost:** If such a cluster is gone and nobody kept its record, it is taken for removed on purpose, since any process that has its id may do that. The parent does not know that a command ran it last, so it does not run it on for 20 ms.
- **What failed, or was rejected:** A check as the child exits was not built: a pool kills its workers, and the parent may still use the cluster.
