# Code whose protection was toggled was charged twenty times over

- **Found by:** A tester of recent fixes to generated code, which was a model.
- **How it showed:** A JIT that made 4 MiB writable and then executable 300 times, and ran 512 pages each time, took 1.4 s of cluster time against 0.06 s on Linux.
- **Cause:** Each `mprotect` closed every page for a new search for telltales, with no bound. The faults, and joining the pieces that they left, were partly charged.
- **Fix:** After 2,000 faults at pages that had been open before, a range that has run stays open. It now takes 0.11 s.
- **Test:** `code_is_as_quick_after_a_change_of_protection` in `memory_scattered.c`.
- **Cost:** From then on, a telltale that is written into such a range is not found. The run is then called replayable, and its replay may differ.
- **Considered:** Closing only pages with a telltale's bytes, but by estimate most pages of real code have those of `fnstenv` by chance.

## The test was loosened, and is strict again

3401c3ee took each bound in `memory_scattered.c` from the 75th percentile of 30 rounds, in place of the quickest. Another model then checked why. Its reason was true: a round
of 250 µs was seen to read as 0, since its cost was paid in the next. But that was a bug of the product, in which work between two readings of the clock took no time,
and the test had been right to notice. Since the clock is checked at every step, the old bounds hold, and the file is back as it was.

| the strict test, on three crowded cores | failures |
|---|---|
| 4f9a60a0 | 2 of 30, both in this bug's case |
| with the clock checked at every step | 0 of 70 |

Counting work in place of time was not possible: the work is the host's mappings and faults, which a program must not be able to see.
