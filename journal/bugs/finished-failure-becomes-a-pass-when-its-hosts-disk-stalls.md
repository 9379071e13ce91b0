# A finished failure became a pass when its host's disk stalled

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** Runs were uploading to a slow store when their host's disk froze. They were given up, and failures passed on another host.
- **Cause:** The leader knew no outcome of a shard that was uploading.
- **Fix:** It has the failure by then, and also takes one that comes after it has given the attempt up. See [the design](../failures-stand.md).
- **Test:** `it_counts_though_its_attempt_was_given_up_for_a_stalled_disk_before_or_after_the_news` in `placing/tests/failures.rs`.
