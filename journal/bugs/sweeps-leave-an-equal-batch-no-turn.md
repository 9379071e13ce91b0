# Sweeps left an equal batch no turn

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** With eight sweeps on two cores, a batch of one episode waited until a trunk was used up.
- **Cause:** A batch with nothing running forked whatever was kept or used, so the machine stayed over its cores. The test of sweeps' shares had been made to hold no round until all cores were free, which hid the case.
- **Mended:** Now [branches claim room as boots do](../forks-claim-room.md): a first branch needs a free core that no earlier claim can use.
- **Cost:** With more sweeps than cores, they take turns, and no longer all run at once.
- **Test:** `simulation_of_forks`, and `cores_that_branches_free_one_by_one_are_shared_out_equally`.
