# A search that went on after an upgrade lost runs

- **How it showed:** Two searches of 12 s were upgraded from 4f9a60a0 half way. They reported 104 and 193 runs lost.
- **Cause:** Their states' recordings were of the old version, which each agent refused. Every branch of such a job was then run again by itself from the boot, so no branch went unchecked.
- **Fix:** The leader treats another version's recording as a missing one. The job runs from the same seed and faults, with its branches still sharing a trunk.
- **Left:** A finding from before the upgrade does not replay, like any old recording. Its `branch.toml` runs.
- **Test:** `the_store_and_queue_of_596ea74_open_whole` now asks that no run is lost that way.
