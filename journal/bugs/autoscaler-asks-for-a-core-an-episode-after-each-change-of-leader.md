# A new leader asks the autoscaler for too many hosts

- **Found by:** A tester, a model.
- **How it shows:** A new leader forgets what a running batch's episodes cost, so after each restart or takeover the manual's query jumps from the hosts that the queue needs to one core for every queued episode, until the next verdict.
- **Cause:** Read. `Costs` in crates/farm/controller/src/farm/state/outlook.rs is only in the leader's memory, and the query falls back on `wanted_cores` when the estimate is 0.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a batch that has verdicts keeps its estimate under a new leader.
- **Test:** [its reproducer](../../reproducers/open/autoscaler-asks-for-a-core-an-episode-after-each-change-of-leader.sh).
