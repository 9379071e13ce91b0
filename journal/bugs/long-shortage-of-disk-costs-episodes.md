# A long shortage of disk cost episodes

- **Found by:** A model that tried to break [the rule for full disks](../full-disks.md), which had listed this as a cost.
- **How it showed:** Another program held 350 of 400 MB for 30 s. Under `lockstep up`, an episode that fits was `cluster-failed` after two attempts. So was one on an agent that had started again meanwhile, within 3 s.
- **Cause:** Under `up` the agent forgot its most room after 10 s, because the farm's uploads take room there for good. And no agent kept that figure over a restart.
- **Fix:** Only a temporary farm forgets. Under `up` the farm's uploads count as the episode's own room, as the cache does. The figure is kept in the agent's `most-room.json`, with the disk's size so that another disk begins anew.
- **Test:** `small_disks::a_long_shortage_costs_a_farm_on_one_machine_no_episode` and `nor_does_one_during_which_it_starts_again`. `only_a_shared_disk_gets_used_to_less_room` now says a temporary farm, with the same figures.
- **Also:** While output waited for room, each try printed a new `waiting` line, since the error named a random draft. It has no test.
- **Cost:** Where results or other programs have taken a tenth of the room for good, what can never fit takes 30 attempts, as in 4f9a60a0, and a restart no longer shortens that.
  That stays: nothing tells such a disk from one that is about to be freed, and the other mistake loses episodes. An agent whose very first start is in a shortage still takes that room for all there is.
