# A lagging replica counts as a loss

- **Found by:** The histories' author, a model.
- **How it showed:** A sound store whose replicas were a second behind had `lost-write` or `lost-message`.
- **Cause:** The workload's last reads began as its last write ended, and were owed everything.
- **Fix:** They are owed only what was there `settles_within` seconds before, with no fault since, and the workload waits that long. Anything else that they lack is `incomplete`.
- **Test:** `what_the_last_read_lacks_is_lost_only_once_it_has_had_time_to_arrive`.
