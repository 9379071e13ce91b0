# Scattered shared memory is slow

- **Found by:** A tester of the rule for memory, a model.
- **How it shows:** 200,000 stores in over 12,000 separate places took 1.2 s of cluster time, against 0.16 s at 0ff946fc. That compares a debug build with a release, on a crowded host. It is a regression.
- **Cause:** Shared memory now opens page by page, so that each page is charged first, and only so many separate runs stay open. See [the decision](../charging-memory.md).
- **Fix:** With charged computing such memory [opens whole and is counted afterwards](../charging-memory.md#scattered-shared-memory), and a kill beside it makes the run `incomplete`.
- **Test:** `cgroup_scattered.c`, which Linux judges too. In a guest it also times the stores.
