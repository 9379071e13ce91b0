# A bad index into the stack failed the cluster

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A fill from an index near 8.4 million lost all four attempts.
- **Cause:** It overwrote the start of the kernel's heap.
- **Fix:** That of [the stores that did nothing](wild-stack-index-does-not-crash.md).
- **Test:** `memory_wild.c`.
- **Cost:** None measured.
