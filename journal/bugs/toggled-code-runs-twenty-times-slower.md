# Code whose protection was toggled was charged twenty times over

- **Found by:** A tester of recent fixes to generated code, which was a model.
- **How it showed:** A JIT that made 4 MiB writable and then executable 300 times, and ran 512 pages each time, took 1.4 s of cluster time against 0.06 s on Linux.
- **Cause:** Each `mprotect` closed every page for a new search for telltales, with no bound. The faults, and joining the pieces that they left, were partly charged.
- **Fix:** After 2,000 faults at pages that had been open before, a range that has run stays open. It now takes 0.11 s.
- **Test:** `code_is_as_quick_after_a_change_of_protection` in `memory_scattered.c`.
- **Cost:** From then on, a telltale that is written into such a range is not found. The run is then called replayable, and its replay may differ.
- **Considered:** Closing only pages with a telltale's bytes, but by estimate most pages of real code have those of `fnstenv` by chance.
