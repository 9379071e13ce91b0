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

## A second look

- **What it found:** The searches all began at an entry, and so could not see code that was added to an open page. But the code is nearly always still there when its mapping or its process ends,
  and the end of a run ends every process. So all bytes of each open page are now searched then, and as it closes. That replaced the second search from a stale entry.
- **Telling code from operands with no entry:** The page is decoded from its start, since decoding falls into step within a few instructions. The instruction must lead on to a jump or a return, and lie in no address.
  The code caches of two JVMs that had compiled 60 files (4,234 pages) and of Node (72) had no such bytes at all. We then gave each of their 3,307 near backward calls the offset that reads as `rdrand`:
  one was taken for it, and none of Erlang's 174,573. About one such call in 65,000 has that offset.
- **A wrong guess:** From the JVMs we took it that bytes in tables were too rare to matter, and let a conditional jump end the check. The RabbitMQ example then lost its replay in the first whole run of the tests.
  Erlang's compiler puts tables of addresses among its code: with every module loaded it has 557,264 in 10,164 pages, and one read as `rdrand ecx; nop; lodsb; jg`. With the rule above none does, and 29 of 69,658 that
  we planted do. So about one such Erlang in 1,500 would still lose its replay, by our arithmetic, and the report would name `rdrand`.
- **Cost:** 2.5 ms for a JVM's 2,037 pages, once, off the cluster's clock. Pages of stubs are left out, so a process with no generated code pays nothing.
- **Test:** `telltales::so_does_one_that_adds_code_to_a_page_which_has_run_often`, for an exit, `munmap`, `mprotect`, `exec` and the run's end. The third reproducer passed too. It now erases its code again, and stays open.
- **Why the rest cannot be mended:** No setting of x86 that a process can reach makes `rdrand` trap, so only knowing each instruction before it runs would do. That takes two things.
  Each store to a page that has run must trap, also through another mapping, another process or `write`. And a page that holds the bytes must never run freely, since a table cannot be told from code that has not run yet.
  The first costs two faults for each inline cache that a JIT fills, and a thousandfold for a trampoline on the stack. The second leaves single steps, or a translated copy with a fault at each return into it.
  Both together are a binary translator for all code, which is no longer an unmodified program on the host's CPU. Debug registers would do, but there are four, and they need `ptrace` or `perf_event_open`.
  The replay itself still says that it differs.

## Trapping stores after all

Twice we had argued that a trap at each store to code is too dear. A third model built it on [seals](../seals.md), and in real time it is not. But [it shows on the clock](stores-beside-generated-code-are-charged-for-hidden-faults.md), so only the first are trapped.

- **Fix:** A page of generated code is sealed as it opens. Before a store breaks the seal, through any mapping or `write`, all its bytes are searched, and it closes again.
- **Test:** The case `erase` of `telltales::so_does_one_that_adds_code_to_a_page_which_has_run_often`. The third reproducer passed too.
- **Left:** A process's pages close for stores only 100 times, and at most so many are watched. So a JIT is soon past that. The first stack, shared anonymous memory and a page with the bytes of `rdtsc` have no seals.
  A function with neither table nor symbol is still not searched. The reproducer now rewrites its page 2,100 times first, and stays open.

These are seconds of real time on one core of a crowded VM, with debug builds in turn, and with no such limit. All stayed replayable.

| | before | with every page sealed |
|---|---|---|
| `javac` of one file | 2.44, 2.23, 3.42 | 2.48, 2.96, 3.42 |
| Node, which compiles 400 functions | 3.69, 3.81, 3.98 | 3.55, 3.94, 3.72 |
| Erlang's start | 0.50, 0.51, 0.49 | 0.51, 0.51, 0.50 |
