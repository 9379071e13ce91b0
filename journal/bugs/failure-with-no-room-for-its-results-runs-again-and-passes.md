# A failure whose results its host had no room for ran again and passed

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** A test wrote a dump of 150 MB only when it failed, and on a disk of 120 MB its jobs always ended with 0.
- **Cause:** An error in collecting `results` replaced the shard's ending.
- **Fix:** A run that has failed leaves out each file that its host cannot store, with a notice, and keeps its recording. See [the design](../failures-stand.md).
- **Test:** `a_full_disk` and `a_failure_keeps_its_recording_without_the_results_that_its_host_has_no_room_for` in `late_mishaps.rs`.
