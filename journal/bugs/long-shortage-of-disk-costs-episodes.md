# A long shortage of disk cost episodes

- **Found by:** A model that tried to break [the rule for full disks](../full-disks.md), which had listed this as a cost.
- **How it showed:** Another program held 350 of 400 MB for 30 s. Under `lockstep up`, an episode that fits was `cluster-failed` after two attempts. So was one on an agent that had started again meanwhile, within 3 s.
- **Cause:** Under `up` the agent forgot its most room after 10 s, because the farm's uploads take room there for good. And no agent kept that figure over a restart.
- **Fix:** Only a temporary farm forgets. Under `up` the farm's uploads count as the episode's own room, as the cache does. The figure is kept in the agent's `most-room.json`, with the disk's size so that another disk begins anew.
- **Test:** `small_disks::a_long_shortage_costs_a_farm_on_one_machine_no_episode` and `nor_does_one_during_which_it_starts_again`. `only_a_shared_disk_gets_used_to_less_room` now says a temporary farm, with the same figures.
- **Also:** While output waited for room, each try printed a new `waiting` line, since the error named a random draft. It has no test.
- **Cost:** Where results or other programs have taken a tenth of the room for good, what can never fit takes 30 attempts, as in 4f9a60a0, and a restart no longer shortens that.
  That stays: nothing tells such a disk from one that is about to be freed, and the other mistake loses episodes. An agent whose very first start is in a shortage still takes that room for all there is.

## Inodes

- **How it showed:** Another program held most of the inodes, and an episode that fits failed in two attempts, since all the bytes were free.
- **Fix:** A full disk is not the episode's doing if others have taken a tenth of the inodes that were free at the agent's start. It goes by those in use, since XFS has fewer free as its bytes fill. That figure was at first not kept over a restart. It now is, in `most-inodes.json`.
- **Test:** `small_disks::nor_does_a_shortage_of_inodes` and `nor_does_one_of_inodes_during_which_it_starts_again`.
- **A test that changed:** `a_disk_that_fills_while_an_images_folders_are_made_gives_no_verdict` waited for the words `it tries again`, on a disk that never had the inodes for its image. There the farm is right to give up.
  It now follows the run to its end, and asks for exit code 3, `cluster-failed`, a second attempt, and the folder and the cause in both reasons. The new test has the case in which trying again helps.
