# Scattered stores to a mapped file slowed every `fork`

- **Found by:** The tester of the core, which was a model.
- **How it showed:** After 10,000 stores to scattered pages of a shared mapping, 100 forks took 10 s of cluster time, and 0.15 s on Linux. Beside 20,000 mappings, `ftruncate` took 1.8 ms against 3 µs.
- **Cause:** Each such page was a host mapping of its own, which the host's `fork` and `exit` walked. The child then mapped each anew. And a file's mappings were found by a search through all regions. All that was charged.
- **Fix:** Past 32 runs of such pages, a fork first makes the mapping read-only on the host again, off the clock, so the child has nothing to redo. The fault that opens a page a second time
  is off the clock too, and so is a search through more than 500 regions. The 100 forks take 0.03 s.
- **Test:** `memory_scattered.c`.
- **Cost:** After a fork, the parent takes one more fault for each run that it stores to again, in real time only. Not measured.
- **What remains:** In a branch, pages that were stored to lie in another layer than their neighbours, so the host cannot join them.
