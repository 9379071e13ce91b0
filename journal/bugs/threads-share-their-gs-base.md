# The GS base passed from one program to the next, and threads shared it

- **Found by:** A model that [tried to break the changes for speed](../breaking-the-speed-changes.md).
- **How it showed:** One child ran `wrgsbase` and ended. The next program started with that base, in 9 of 10 tries. On Linux and 159198b6 it had zero. The selector in `es` leaked too, on both builds.
- **Cause:** These registers are in no thread's context, so they belong to the host process. 6563b451 loads most programs in the process of an earlier one.
- **Fix:** At first the loader cleared them, which left threads with one base. Now they are [in each thread's context](move-or-save-clears-the-gs-base.md), and the loader does nothing.
- **Tests:** `no_program_gets_the_segments_of_another` in `process_exec.c`, which fails on 27ed8cc3, and `snapshots::each_thread_keeps_its_segment_registers`.
