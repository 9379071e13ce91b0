# Placement left out what the agent itself keeps for a cluster

- **Found by:** A model, from the note on costs in [large-record-loses-every-host](large-record-loses-every-host.md).
- **How it showed:** Twenty members with 20,000 variables each, a file of 230 kB, took 127 MB in the agent for each cluster, and 10,000 assertions took 25 MB. With 24 such episodes, an agent that posed as a machine of 1,500 MiB came to 2,732 MiB,
  so a real one would have been killed. Such a trunk was also kept under a smaller `--trunk-memory`.
- **Cause:** A part's figure had only its guests' memory. Placement, shedding and the cap on kept trunks all go by it.
- **Fix:** The figure has the world, the recording, the episode and a recording that is followed, of which a fork's copies each count their share. An ended part keeps one copy of its record less, and a recording is saved with one less.
  The same batch came to 1,451 MiB, in the same time. Each figure is of one run.
- **Test:** `farm_memory::a_cluster_is_as_large_as_its_guests_and_what_the_agent_keeps_for_it`.
- **Cost:** A sum over a part's events, assertions and packets every 0.1 s; not measured. Fewer such clusters run at once.
- **What remains, by reading:** Passing copies are not foreseen: an episode's while it is decoded or its trunk boots, and up to five of a record until it is stored. They show in the host's free memory, so nothing is admitted on top of them,
  but their growth comes out of the tenth that is never promised. Uploads go through files, and are not held in memory.
