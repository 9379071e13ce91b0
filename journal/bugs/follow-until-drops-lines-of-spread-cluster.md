# `logs --follow --until` dropped lines of a spread cluster

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** It gave 0 of 20,000 lines, and exited with 0.
- **Cause:** It stopped at the first late line, and hosts' lines are followed in the order of their arrival.
- **Fix:** At that line it waits until the whole cluster has passed the time, reads the log again without following, and gives each member's lines
  that it has not given yet.
- **Test:** `streams::following_up_to_a_time_gives_every_hosts_lines_once`, end to end.
- **Cost:** The log is read twice.
- **Tried, and left:** Merging followed lines in time would need every host's clock in the stream, and would hold lines back.
