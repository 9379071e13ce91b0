# `rdrand` spoiled a replay, and the report did not say so (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A run was called replayable, and its replay differed.
- **Cause:** `rdrand` cannot be made to trap.
- **Fix:** In a file it is [marked](../telltales.md), and a run that comes to a mark says that it cannot be replayed. A page of generated or shared code starts with no right to run on the host.
  Its first fault shows one true instruction, and the code is followed from there by its direct jumps. A telltale on the way bars the replay. Pages close again at an `mprotect`, and a process's
  first 1,000 also at its next call. Past a call, which may never return, only `rdrand`, `rdseed`, `rdpid` and `rdpru` count, since the two bytes of the others are common in tables.
  As a page closes at a call, it is followed once more from where it was entered, which finds code that replaced what had just run. That entry may no longer be an instruction, so only those four count.
- **Test:** `telltales::a_run_that_uses_any_other_says_that_it_cannot_be_replayed` `so_does_one_that_generates_a_telltale` and `so_does_one_that_rewrites_code_which_has_just_run`.
  The first two reproducers pass. The third rewrites a page that has run 1,100 times, and stays open.
- **Cost:** Marks take up to 10% on an `exec`, and 4% on an episode. Generated code takes a fault for each page and 1,000 more, and up to 1,000 second searches, which were not measured. The Node and Java cases of `benches/computing.py` all stayed replayable
  and replayed, in times within the noise of a crowded host. A telltale that could be reached and is not, as behind a test of `cpuid`, bars a replay too.
- **Only argued:** A search for the bytes alone would bar most JVMs: about one backward call in 65,000 has those of `rdrand` in its offset. Marks would corrupt a table that was taken for code.
  Trapping every store to code would catch rewritten pages, but at two faults for each inline cache that a JIT fills, and it would still miss a second way into an open page.
  Following a page from each run of bytes that has changed would start in the offsets of the calls that a JVM patches, one in 65,000 of which read as `rdrand`.
- **Left:** Code that is written or first entered in a page that is open, but for that one case. Its replay differs, and says so, as soon as the number is printed, sent or in memory at a place.
