# A self-check that called through a pointer spoiled a replay

- **Found by:** A tester of recent fixes, which was a model.
- **How it showed:** A loop took a checksum of its own page, and called its step through a pointer. Its replay stopped with 3.
- **Cause:** The page's shadow had no slot for an indirect call, so each round trapped. The traps' time counted as a miss of the place.
- **Fix:** Indirect calls and jumps stay in the shadow, by the code that returns used. The traps that are left, as of a return from another page, lengthen the search, up to one for each nanosecond of the leg.
- **Test:** The `pointers` case of `telltales::a_loop_that_reads_its_own_code_replays`. With its step in another page, that test's loops failed before and now replay, but take too long for a test.
- **Cost:** Two such loops of 40 ms replayed in 110 s together, on a crowded host. A replay that has gone astray in a loop like that takes as much longer to say so. A shadow has 256 KiB, up from 128.
- **Left:** A tight loop that calls into another page is slow to replay. Shadows of several pages would end that.
