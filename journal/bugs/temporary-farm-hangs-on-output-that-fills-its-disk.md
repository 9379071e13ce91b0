# Output waited for the room that it took itself

- **Found by:** A model.
- **How it showed:** An episode printed 100 MB with 150 MiB in `TMPDIR`. `run` never ended and said nothing, in spite of `real_limit` and Ctrl-C.
- **Cause:** Handing in is a second copy on the same disk. Every failed write to the objects counted as an outage, which the agent tries again for ever while it keeps the first copy.
- **Fix:** On a full disk the controller reads the rest of the body, and so learns its size. It refuses for good what [can never fit](../full-disks.md), and on a temporary farm
  whatever has waited 5 s. The cluster then fails as if it had filled its host's disk. Python's local farm counts as temporary. While output waits, its batch says why.
- **Test:** `small_disks::a_temporary_farm_gives_up_output_that_it_cannot_store` and `a_local_farm_ends_a_callers_cluster_whose_output_it_cannot_store`.
- **Cost:** Output still needs twice its size, and an episode that passed ends as `cluster-failed` without that. Each try at a full disk sends the whole body.
- **Argued, and not built:** Moving the files would need a second stored form, beside the sealed archive. Freeing each block as it is sent leaves nothing to send again after a failure.
