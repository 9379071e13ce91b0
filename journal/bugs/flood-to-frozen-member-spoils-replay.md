# A flood to a frozen member spoiled replays

- **Found by:** The tester of the core, which was a model.
- **How it showed:** Past 16 MiB from two senders, replays differed and one seed gave several digests.
- **Cause:** One count for all senders filled in the order in which the agent heard of packets, which depends on where windows end.
- **Fix:** Each link has its own share, and keeps its earliest packets by arrival, in whatever order they are heard of.
- **Test:** `what_a_frozen_member_keeps_does_not_depend_on_the_order_of_hearing` in `turns/inbox.rs`.
- **Cost:** In a larger cluster one sender gets less than 16 MiB, down to 1 MiB. With 250 members that all flood, the agent holds 249 MiB for a frozen one.
