# A move or a save cleared the GS base

- **Found by:** The tester of guests and replays, a model.
- **How it showed:** A program that had run `wrgsbase` crashed after its host was drained.
- **Cause:** The base and the selectors [belonged to the host process](threads-share-their-gs-base.md), and a snapshot makes new ones.
- **Fix:** They are in each thread's context, beside the FS base. `arch_prctl`, core files and a place's digest of the registers have the base too.
- **Test:** `snapshots::each_thread_keeps_its_segment_registers`, whose program passes on Linux.
- **Cost:** Ten reads of registers at each change of threads. They are written only if they differ. Not measured.
