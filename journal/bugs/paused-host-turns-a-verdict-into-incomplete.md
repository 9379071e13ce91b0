# A paused host uses up `real_limit`

- **Found by:** A tester, a model.
- **How it shows:** A host that stands still for 8 s, too short to be lost, uses up its episodes' `real_limit`: a pass and a failure that each take 4 s both end as `incomplete`, with one attempt and no notice, and a live cluster is ended for good.
- **Cause:** In crates/host/agent/src/part/upkeep.rs:110 (real_limit) with books/report.rs:24 (wall_ns), read: the limit counts the host's monotonic clock whether or not the shard's thread ran, and the leader takes Cause::RealLimit as a verdict though it knows that the host was silent.
- **Why it is open:** No fix has been tried yet. The tester suggested this: leave out time in which the agent itself stood still (and in which a spread cluster's peer was silent or the host was starved), or count a run that reached its `real_limit` after such a time as a lost attempt.
- **Test:** [its reproducer](../../reproducers/open/paused-host-turns-a-verdict-into-incomplete.sh).
