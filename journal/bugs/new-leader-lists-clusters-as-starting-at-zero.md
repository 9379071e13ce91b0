# A new leader lists clusters as starting

- **Found by:** A tester, a model.
- **How it shows:** After a change of leader, `lockstep status` lists every cluster as `starting`, and a batch's at clock 0, until its host has reported to the new leader.
- **Cause:** Read. A new leader makes each inherited shard `Preparing` with no load (crates/farm/controller/src/farm/state/cluster.rs:135), and state/status.rs:28 shows that as `starting`. Only a live cluster has a stored clock.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a list never shows a clock that is lower than one which the farm has given out, nor `starting` for a cluster that has run. It may say that it does not know.
- **Test:** [its reproducer](../../reproducers/open/new-leader-lists-clusters-as-starting-at-zero.sh).
