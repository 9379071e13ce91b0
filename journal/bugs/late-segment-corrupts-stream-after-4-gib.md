# After 4 GiB, a late TCP segment was read as new data

- **Found by:** The tester of the network, which was a model.
- **How it showed:** The receiver read old bytes of a file in place of the next message.
- **Cause:** Timestamps were never checked, and a 32-bit number is mapped to the nearest place in the stream.
- **Fix:** A connection notes when each GiB began, and drops a segment that was sent before the last whole one. All timestamps are of the cluster's clock, so a segment's own gives its age. Timestamps wrap in 71 minutes, so [the IP header](urgent-pointer-shows-timestamp-bits.md) carries 16 more bits of them, which last for 8.9 years.
- **Test:** `a_segment_that_is_4_gib_late_is_not_read` and `nor_is_one_whose_timestamp_has_come_round_too` in the stack's `lifetimes.rs`.
- **Cost:** A division and a comparison for each segment; not measured.
- **Failed:** The first fix used the timestamp alone, so a segment that was 71 minutes late looked young.
- **Not taken:** Linux's own rule, which drops whatever is older than the last timestamp. It also drops reordered segments, and would change the measured times under jitter.
