# A search passed while its hosts were drained

- **Found by:** A tester, a model.
- **How it showed:** A drain for an upgrade used up `--for`, and the search exited with 0 after a few branches, on a program whose bug it finds otherwise.
- **Cause:** A search's time was the real time since its batch was opened.
- **Fix:** Its clock stops half a second after it last had a cluster at work on a host that is heard, if it has anything for the farm to run. The time that it has waited is stored with it. Snapshots are still ranked by their real age, which never stands still.
- **Cost:** `--for` no longer bounds the real time on a farm that has no host. A search that gets one core of a busy farm still uses its time at the full rate.
- **Test:** `a_searchs_time_stands_still_while_it_has_no_host_and_under_the_next_leader_too`.
