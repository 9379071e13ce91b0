# `retry` of a drawn fault skips the file's later ones

- **Found by:** The tester of [the fix for later faults](retry-says-fixed-though-a-later-written-fault-still-fails.md), a model. It is older than that fix.
- **How it shows:** A sweep fills a disk for 8 s, and the file later fills it for 30 s. The driver's patience goes from 5 s to 12 s. `run` still fails that branch in the same way, but `retry` says `fixed`.
- **Cause:** `Target::new` drops the faults that began after the failure. `Times::harsher` in `retry/shifts.rs` runs the file's plan only if none was drawn, and `with_written` only if one of the file's is left.
- **Fix:** None. **Open.** It was found too late for an attempt.
- **Test:** Its script, in `reproducers/open`.
