# Code that read itself saw a replay's patch

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A program that took a checksum of its own text was called replayable, and its replay differed.
- **Cause:** A replay finds a place by a jump that it writes into readable code.
- **Fix:** A replay keeps what it takes to undo the leg. If the patch misses, it goes back and tries again with a *shadow*: the page stays readable and unchanged, but loses its right to run,
  and a translated copy runs in its place with the comparator in it. Jumps, calls and returns stay in the copy, and any other way into the page costs a fault. A visit that agrees is
  still a proof, so neither try can be wrong. A page whose patch has failed gets the shadow first from then on. The breakpoint after a `rep movs` is also not set where that would copy it.
- **Writable and generated code** came later. Each store to the site's page already trapped, and now also makes anew the slots of the copy that it has outdated. The undoing keeps only the first copy of a page,
  since each such store would otherwise use up its room, and it takes the site's page before the patch.
- **Test:** `telltales::a_loop_that_reads_its_own_code_replays`, and `so_does_one_whose_code_is_writable_or_generated`. The first two reproducers pass. The third also writes 128 MiB, and stays open.
- **Cost:** A run pays nothing. A replay guards its pages for each place as its run did, and copies up to 32 MiB of them. At a load of 90, random stores in 256 MB beside a waker replayed in 1.73 s
  of CPU against 1.67 s, and the C, Node and Java cases of `benches/computing.py` were within their noise, which was 50%. The first miss in a page takes 2 s, and a replay that has truly gone astray takes twice as long to say so.
  With places in generated code undone too, the least of three replays took this much of its run's CPU time, at a load of 100: 0.82 to 1.07 for Java, against 0.83 to 1.18 before,
  and 1.15 to 1.28 for Node, against 0.67 to 0.92. The runs themselves varied as much.
- **A wrong step:** That test at first took any `rep` instruction with a pointer within eight times its count. A long `memset` beside libc then had no place, and its run could not be replayed.
- **Left:** Legs that write over 32 MiB, since the copies would double a member's memory. A store that rewrites its own instruction. Replays on other CPUs, which use the undoing to take the nearest visit.
  In the first two the miss is always a difference, since only a visit whose memory agrees is taken. In the last there is at least [a notice](replay-on-another-cpu-guesses-its-place.md).
- **Only argued:** Execute-only pages need protection keys, which this host lacks. Single steps take 10 µs each, so a leg of 4 ms would take minutes. Barring runs that are seen to read their code's
  mapping would also bar the JVM and OpenSSL, which keep constants there. A debug register would do, but guests' sandbox has no way to set one.

## A second look

- **What it found:** All three limits of the undoing (32 MiB, 10,000 mappings, a mapping of over 64 GiB) had one cause. The patch was tried, or went on, when there was no way back, though the shadow needs none.
- **Fix:** A patch is tried only while it can be undone. With no way back from the start, the shadow comes first. When the copies pass 256 MiB, the try goes back at its next tick, while it still can,
  and the shadow takes over. Pages of zeroes are not copied, so sparse stores take no memory.
- **Test:** `telltales::so_does_one_whose_stores_could_not_be_undone`, whose three programs each differ in 4f9a60a0's replay. The third reproducer passed too, and is gone.
- **Cost:** A run pays nothing. A replay may hold 256 MiB of copies, and one tick's more. Programs with such mappings, as under AddressSanitizer, now replay their preemptions in the shadow,
  at a fault for each return from another page. That was not measured.
- **Left:** A store that rewrites its own instruction, and replays on CPUs with other vector registers, as above.

## A third look

- **The cost** was [a hundredfold under AddressSanitizer](sanitized-program-replays-a-hundred-times-slower.md), so the fix above was changed.
- **A store that rewrites its own instruction** failed only since the thread still stood in the slot that had to be made anew. All that was left of that slot was its jump, so the thread now takes that first.
  The test is `telltales::a_store_that_rewrites_itself_replays_in_a_loop_that_reads_it`, whose replay differed before.
