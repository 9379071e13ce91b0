# A compare of a program's own code saw a breakpoint

- **Found by:** A tester of recent fixes, which was a model.
- **How it showed:** A loop that compared its page of code with a copy by `repe cmpsb` found an `int3`, in the run itself.
- **Cause:** The kernel steps over a repeated instruction with a breakpoint after it, and held back only if `movs` would read that.
- **Fix:** It looks at each pointer that the instruction reads through, with the item's width and the direction. A pointer with unmapped memory before the breakpoint cannot reach it, so a `repne scasb` with no useful count is still stepped over.
- **Test:** The `compare` cases of `telltales::a_loop_that_reads_its_own_code_replays`.
- **Cost:** Such a loop can be named only while its pointers are past that byte. Not measured.
