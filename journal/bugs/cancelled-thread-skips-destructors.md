# A cancelled thread skipped its destructors

- **Found by:** The tester of the core, which was a model.
- **How it showed:** With two CPUs, 9 runs of 20 lost one or two of 2,000 destructors.
- **Cause:** A split by steps could leave a thread in the stub of a rewritten call, which has no unwinding table.
- **Fix:** One test, `Program::is_in_own_code`, now holds for every way of stopping a thread. A split that ends in a stub or the kernel is given up,
  and a spin that leaves by a jump into one is taken back to that jump.
- **Test:** `paying_afterwards::cancelled_threads_are_unwound`.
- **Cost:** None measured.
