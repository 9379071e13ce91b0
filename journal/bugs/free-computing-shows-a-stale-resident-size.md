# With free computing, a resident size is stale

**Found by** a tester of the latest fixes, a model.

**How it showed.** A process filled 200 MiB that it had mapped, and read its old size from `statm`. 9b1f49ad does the same.

**Cause.** `recent_memory_bytes` keeps an answer while the process has had little CPU time, and free computing is charged none.

**Fix.** **Open.** There was no time for an attempt. Keeping no answer with free computing should do, at a cost to Redis, which asks ten times a second.

**Test.** Its script, in `reproducers/open`.

**Cost.** None yet.
