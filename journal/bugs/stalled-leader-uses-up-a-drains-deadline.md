# A leader that stalled used up a drain's deadline

- **Found by:** A tester of the farm under faults, a model.
- **How it showed:** The only controller was paused past a drain's deadline, or its folder hung for as long. The host's clusters then failed, though another host had room. If it was killed for as long, they moved.
- **Cause:** A deadline counted all the time in which a controller held the lead, whether or not it could move anything.
- **Fix:** A turn of `keep_draining` does not count if it took over 3 s, or if the count of hosts' silence has stood still for that long.
- **Cost:** A drain can end that much later. An agent that is stopping repeats its own deadline, which the leader still takes.
- **What is left:** The first 3 s of a store's stall count.
- **Test:** `a_stall_of_the_leader_or_its_store_does_not_use_up_a_drains_deadline`.
