# A guest that is stuck as it powers off held the run past `real_limit`

- **Found by:** A tester of the core, which was a model, as a lead from [a slow teardown](deep-vfork-chain-outlasts-real-limit.md). Another model showed it with a stopped process.
- **How it showed:** The host process of a sleeping guest gets `SIGSTOP`. With `real_limit = "5s"` the run has not ended after 22 s. A guest that is stopped while it has work is [stopped by force](cut-link-defeats-real-limit-and-cancel.md) 10 s after the limit.
- **Cause:** `PartRunner::end` first marks the deadline as met, so that large results may take their time. It then gives each guest a turn to power off, and nothing bounds that turn. A cancel has the same deadline.
- **Fix:** After the ending, each single turn of a guest has the same 10 s, from its own start or from the limit, whichever is later. Large results take many turns, so they may still take their time.
- **Test:** `overdue::a_cancel_ends_a_cluster_whose_sleeping_guest_cannot_power_off`.
- **Cost:** An episode whose host stalls or whose guest takes over 10 s in such a turn, past its `real_limit`, is now `incomplete`, as it is after a stall a moment earlier.
