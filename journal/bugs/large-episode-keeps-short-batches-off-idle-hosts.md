# A large episode keeps short batches off idle hosts

- **Found by:** A model that tried the web page.
- **How it showed:** Beside episodes that slept in real time, one with `memory = "900GiB"` waited for an empty machine. No later batch started, with "the farm is busy with other work".
- **Cause:** It kept all the farm's room, though it could use none until the sleepers had ended.
- **Fix:** Later work [passes it](../passing.md) while clusters from before its wait are in its way.
- **Test:** `a_short_batch_passes_a_large_episode_that_waits_for_earlier_ones`, and `simulation_of_passing.rs`.
