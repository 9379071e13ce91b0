# A spread cluster with a slow host cannot be forked

- **Found by:** A tester, a model.
- **How it shows:** A spread cluster can never be forked, even while paused, if one host needs over 10 s longer than another to copy its members.
- **Cause:** In crates/farm/controller/src/farm/clusters/fork.rs:31 and :93 (read). The lease is 10 s and 0.5 s for each copy, whatever the cluster's size. Each host times it from the end of its own copying, and nothing renews it while the leader waits for the slowest host. So the quick host's copy is given up. Only a batch's next try gets a longer lease (`failed_fork`). On one host a fork of 40 s succeeds.
- **Why it is open:** No fix has been tried yet. The tester suggested this: keep the source's stop and the uncommitted copies alive for as long as the leader is waiting for a host that is still copying. saving.rs:21 has a fixed lease of 30 s too.
- **Test:** [its reproducer](../../reproducers/open/spread-cluster-with-a-slow-part-cannot-be-forked.sh).
