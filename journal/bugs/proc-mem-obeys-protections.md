# `/proc/PID/mem` refused what a mapping's protection refuses

- **Found by:** Its author, a model, who left it.
- **How it showed:** A write to code, as libraries for mocks and hooks make, gave `EIO`. Linux allows it.
- **Fix:** The page gets the right by the same path as an `mprotect`, and loses it again. So patches, wires and the search for `rdtsc` see a change of code that they already know how to handle.
- **Test:** `memory_shown.c`, which Linux judges, on its own code and a child's.
- **Cost:** Two changes of protection for each such page. Not timed.
