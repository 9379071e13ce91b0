# Code that read itself saw a replay's patch (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A program that took a checksum of its own text was called replayable, and its replay differed.
- **Cause:** A replay finds a place by a jump that it writes into readable code.
- **Fix:** A replay keeps what it takes to undo the leg. If the patch misses, it goes back and tries again with a *shadow*: the page stays readable and unchanged, but loses its right to run,
  and a translated copy runs in its place with the comparator in it. Jumps, calls and returns stay in the copy, and any other way into the page costs a fault. A visit that agrees is
  still a proof, so neither try can be wrong. A page whose patch has failed gets the shadow first from then on. The breakpoint after a `rep movs` is also not set where that would copy it.
- **Test:** `telltales::a_loop_that_reads_its_own_code_replays`, and the first reproducer passes. That now makes its text writable, and stays open.
- **Cost:** A run pays nothing. A replay guards its pages for each place as its run did, and copies up to 32 MiB of them. At a load of 90, random stores in 256 MB beside a waker replayed in 1.73 s
  of CPU against 1.67 s, and the C, Node and Java cases of `benches/computing.py` were within their noise, which was 50%. The first miss in a page takes 2 s, and a replay that has truly gone astray takes twice as long to say so.
- **A wrong step:** That test at first took any `rep` instruction with a pointer within eight times its count. A long `memset` beside libc then had no place, and its run could not be replayed.
- **Left:** Writable and generated code, whose copy a store would outdate. Legs that write over 32 MiB. Replays on other CPUs, which use the undoing to take the nearest visit.
- **Only argued:** Execute-only pages need protection keys, which this host lacks. Single steps take 10 µs each, so a leg of 4 ms would take minutes. Barring runs that are seen to read their code's
  mapping would also bar the JVM and OpenSSL, which keep constants there. A debug register would do, but guests' sandbox has no way to set one.
