# A copy that kills a holder of memory files is killed too

- **Found by:** A tester of the rule for memory, a model.
- **How it shows:** A `sendfile` to a file in memory, or a `read` into shared memory, reaches `memory.max`. It dies with its victim, where Linux kills only the victim. 0ff946fc does the same.
- **Cause:** The copy cannot wait for the victim to close its files. See [the decision](../charging-memory.md).
- **Fix:** A copy [waits for its victim](../charging-memory.md#copies-and-their-victims) too: before it copies, between its pieces, or once it is done.
- **Test:** `cgroup_copies.c`, which Linux judges too.
