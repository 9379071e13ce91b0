# A program that checked its own code saw patched calls (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A static program's checksum of its text changed after 1,000 calls.
- **Cause:** A busy `syscall` is rewritten into a jump, and a page that runs can be read.
- **Fix:** A checksum also reads pages that do not run. So the nearest such page below each patch is a *wire*, with no access on the host. A fetch moves the wire down, and a read puts all that
  mapping's code back, for good. So does an `mprotect` or `mremap` of it. A mapping of up to 64 KiB with no page left for a wire is not patched. A wire's fault ends a burst, and the kernel's own
  loads leave wires alone, so a replay has the same patches.
- **Test:** `a_checksum_of_the_code_stays_the_same` and `so_does_that_of_code_which_runs_in_every_page` in `memory_call_sites.c`, whose other sites now have a page below them, so that they are still patched.
  The first reproducer passes. That now checks one function, and stays open.
- **Cost:** A few faults for each patched page. The etcd example's guests used 26.0, 27.2 and 27.9 s of CPU, against 23.8, 27.9 and 29.1 s, all at once at a load of 90. A program that reads its code pays a host signal for each call from then on.
- **An attempt that failed:** At first no patch was kept without a wire. But Go's `Syscall6` is two to six pages from the start of its text, and those all run. `nats-server` lost every patch, and the etcd example
  took 33 and 38 s against 28 and 30 s. Signals are charged, so a larger mapping now keeps such a patch.
- **Left:** That case. A check that starts above the wire, runs backwards, or is under way when the patch is made. Reads through the kernel, as by `write` or `/proc/self/mem`. The [marks](../telltales.md) of telltales, which are
  there from the start, so only a comparison with the file shows them. Hiding all needs execute-only pages, which this host lacks, or [a signal for every call](../catching-calls.md).
