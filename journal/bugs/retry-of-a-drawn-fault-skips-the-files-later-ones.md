# `retry` of a drawn fault skipped the file's later ones

- **Found by:** The tester of [the fix for later faults](retry-says-fixed-though-a-later-written-fault-still-fails.md), a model. It is older than that fix.
- **How it showed:** A sweep fills a disk for 8 s, and the file later fills it for 30 s. The driver's patience goes from 5 s to 12 s. `run` still fails that branch in the same way, but `retry` says `fixed`.
- **Cause:** `Target::new` drops the faults that began after the failure. `Times::harsher` in `retry/shifts.rs` runs the file's plan only if none was drawn, and `with_written` only if one of the file's is left.
- **Fix:** Unless the failure met just those, the trials take turns with what `run` has: the file's faults with all that were drawn, if a sweep of the file allows that, and the file's alone. So a drawn fault that came after the failure is tried too, which it was not. That costs such a retry half as many more runs as it has shifts.
- **Test:** In the simulated search, `origins::the_files_faults_come_though_a_drawn_one_failed_before_them` and `origins::drawn_faults_come_though_one_of_the_files_failed_before_them`. Both fail without the fix. The tester's script passes too.
