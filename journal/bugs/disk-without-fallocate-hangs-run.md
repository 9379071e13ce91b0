# A disk without `fallocate` hung `run`

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** The agent joined and failed every attempt with "Operation not supported", and `run` kept trying.
- **Cause:** The warp log reserves its room with that call, and nothing tried it as the agent started.
- **Fix:** The agent refuses such a data folder, as it does one that is mounted `noexec`.
- **Test:** `farm_setup::a_disk_without_fallocate_is_refused_at_once`, on a `ramfs`.
- **Rejected:** To write zeroes in its place. A segment of the log is read up to its length, so its reserve must lie past that, and only `fallocate` gives such room.
