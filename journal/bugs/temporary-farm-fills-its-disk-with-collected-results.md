# A temporary farm kept what its caller had, and then waited for disk

- **Found by:** A model.
- **How it showed:** 120 episodes that print 1 MB each, with 100 MiB in `TMPDIR`, stopped part way and waited for ever, even with `--brief`.
- **Cause:** The farm's retention had no end, and its objects share a disk with its host, which gets no work with under 32 MiB free.
- **Fix:** The command deletes the farm's copy of each result once it has saved it. If the disk has under 32 MiB free for 10 s while the batch waits, no cluster's clock
  moves and nothing is being saved, the command exits with 3 and names `TMPDIR`. A search first saves its findings.
- **Test:** `small_disks::a_temporary_farm_keeps_nothing_that_its_caller_has` and `a_temporary_farm_with_no_room_names_its_folder`.
- **Cost:** One more read of a status for each branch. A temporary farm no longer outlasts another program that fills its disk for over 10 s.
- **Left:** The results of a trunk that ended before its fork stay, since several verdicts point to them. So do a search's kept runs, which it needs.
