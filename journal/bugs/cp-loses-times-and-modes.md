# `cp` kept neither times nor all modes

- **Found by:** The tester of clients and connectors, and the tester of bad input and limits. Both were models.
- **How it showed:** Every file had the time of the copy, and 1777 became 777.
- **Cause:** It shared the unpacking of results, and the agent masked modes.
- **Fix:** It has its own unpacking, which sets the times of files, links and folders, and keeps the sticky bit. A link's target is kept as it is.
- **Test:** `streams::a_copy_keeps_times_modes_and_link_targets_but_no_set_id_bit`, end to end.
- **Cost:** None measured.
- **Tried, and left:** Set-id bits are dropped on purpose, since a member's program would run as the caller. A hard link still becomes a copy.
