# A sweep got one place, whatever its priority

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** At priority 1000 it ran one branch at a time, beside light episodes of priority -1000.
- **Cause:** Only a boot kept the room that it waited for, so smaller clusters filled each gap before it was a whole core.
- **Mended:** Now [branches claim room as boots do](../forks-claim-room.md): one that finds its trunk's hosts full keeps them.
- **Test:** `simulation_of_forks`, and `branches_that_find_their_host_full_keep_the_room_that_comes_next`.
