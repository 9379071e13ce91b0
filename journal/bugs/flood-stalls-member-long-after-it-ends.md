# A flood stalled a member's programs long after it had ended

- **Found by:** The tester of the network, which was a model.
- **How it showed:** A sleep of 10 ms took 1 to 2 s under 16 senders. Under a throttle, modest traffic made each sleep longer than the last.
- **Cause:** The work of taking in packets was added to the debt of the process that ran last, and more came while it paid.
- **Fix:** A lap in which no task has run costs at most half of the cluster time that has passed. After 16 packets in a row, their work gets a lap of its own. The same sleep now takes 10 ms. At `by = 1000` and 4,000 packets a second, the longest nap of 100 ms takes 146 ms, where the run had not ended after 33 minutes.
- **Test:** `a_flood_leaves_a_members_programs_running` in `network.rs`.
- **Cost:** Two readings of the host's clock for a run of 16 packets; not measured. A flooded member takes in packets that a real one would drop at its card, and only its sockets' buffers drop them.
- **Not taken:** Dropping packets by measured debt, since each drop would have to be recorded for replays.
