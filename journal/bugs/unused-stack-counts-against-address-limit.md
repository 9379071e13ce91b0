# The unused part of the first stack counted against `RLIMIT_AS`

- **Found by:** The tester of the core, which was a model.
- **How it showed:** After `ulimit -s unlimited; ulimit -v 900000`, no program started. With the default stack, each process had 8 MiB less than on Linux.
  The other way round, a program that lowered `RLIMIT_STACK` could still use all its old stack.
- **Cause:** The first stack is mapped whole. The limit counted every region, and a change of `RLIMIT_STACK` could only add to it.
- **Fix:** A space knows the unused part, which counts neither against the limit nor in `VmSize`. If an answer depends on it, and with each new sample of a process's sizes, the kernel looks for the deepest page that was written.
  The stack follows the lower of the two limits both ways, and keeps what has been used. Of processes that share it after a `vfork`, the highest limit counts.
- **Test:** `memory_stack_limits.c`.
- **Cost:** A look at the stack's pages for each mapping that comes within the stack's size of the limit, off the clock. Not measured.
- **What remains:** `VmSize` may be as old as the resident size is. The room that other mappings leave got [its own fix](stack-outgrows-the-address-limit.md).
- **A wrong step:** The first fix took pages of zeroes for unused, and did not look for `VmSize`. A tester, which was a model, saw both.
- **Considered:** Growing it by faults, as Linux does. But a mapping would then change in the middle of most programs' bursts, which a replay's undoing does not allow for.
  Logging the depth as a measurement, but a fault in a burst can ask for it.
