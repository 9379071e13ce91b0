# `memory.high` delays whoever calls next

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A process that beats beside a hog stood still for 400 s (Linux: 0.03 s) while the hog ran on. A hog's handler for `TERM` ran after 398 s (Linux: 0.5 s).
- **Cause:** The group's growth since the last look goes to the thread that next enters the kernel, as one delay that no handler interrupts.
- **Fix:** None yet. [Two other parts](memory-high-stalls-a-process-that-takes-no-memory.md) of this find are mended. Two designs were weighed, and neither was built. To delay only a process that grew needs a measure for each process, with its files in memory. To end a delay at a signal would let any program with a timer escape it, so the rest would have to be kept as a debt.
- **Test:** `reproducers/open/memory-high-delays-whoever-calls-next.sh`.
