# With free computing, a resident size was stale

**Found by** a tester of the latest fixes, a model.

**How it showed.** A process filled 200 MiB that it had mapped, and read its old size from `statm`. 9b1f49ad does the same.

**Cause.** `recent_memory_bytes` kept an answer while the process has had little CPU time, and free computing is charged none.

**Fix.** With free computing, no answer is kept.

**Test.** `with_free_computing_a_resident_size_shows_pages_as_they_are_filled`. Its episode fails on 8c1e1681.

**Cost.** With free computing, each reading counts the process's pages. Redis asks ten times a second.
