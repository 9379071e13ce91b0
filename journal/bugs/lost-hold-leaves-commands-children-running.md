# A lost hold left its command's children running

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** A script's client went on talking to a cluster that warped.
- **Cause:** Only the direct child was killed.
- **Fix:** `hold` is a subreaper, and kills its children until it has none.
- **Test:** `streams::a_lost_hold_kills_all_that_its_command_started`, end to end.
- **Cost:** An interrupted `hold` kills them too.
- **Tried, and left:** A process group would take the command off the terminal, and `setsid` leaves it.
