# Sixteen outputs that could not be stored held up all others

- **Found by:** A model.
- **How it showed:** After a restore lost the episode of 20 callers' clusters, an episode of 5 ms on their host had no verdict in 40 s, and nothing said why.
- **Cause:** An agent hands in 16 outputs at once, and each kept its turn through all its tries. Output that was too large for the room on the objects' disk did the same.
- **Fix:** Each try takes a turn of its own. A batch whose results wait says why.
- **Test:** `small_disks::output_waits_for_the_objects_disk_unless_it_is_larger_and_holds_up_no_other`, which holds 20 outputs back by a full disk.
- **Cost:** In an outage every waiting output is tried every 2 s, and not just 16 of them.
- **Left:** A cluster that waits still counts as a quarter of a core, so enough of them stop a host's admissions. That is what keeps a host's disk from filling in an outage.
