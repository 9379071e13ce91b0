# The GS base passed from one program to the next (narrowed)

- **Found by:** A model that [tried to break the changes for speed](../breaking-the-speed-changes.md).
- **How it showed:** One child ran `wrgsbase` and ended. The next program started with that base, in 9 of 10 tries. On Linux and 159198b6 it had zero. The selector in `es` leaked too, on both builds.
- **Cause:** These registers are in no thread's context, so they belong to the host process. 6563b451 loads most programs in the process of an earlier one.
- **Fix:** The loader clears them.
- **Test:** `no_program_gets_the_segments_of_another` in `process_exec.c`, which fails on 27ed8cc3.
- **Left:** Threads share one base, as they did before. By the code, a snapshot loses it too. Keeping it in the context would add a read and a write to each change of threads, which we have not timed.
  `arch_prctl` refuses to set it, and the report says so, but the instruction cannot be refused.
