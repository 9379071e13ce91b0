# Joining histories

**Problem.** A driver handed over whole keys, with times from its own clock, which starts at its member's boot. Two members' histories could therefore only be `incomplete`.
A driver that was killed took its history with it, and forked workers needed a shared file in memory.

**Each line is written as it happens,** and the agent gives it the cluster time. A call's line comes before the request and an outcome's after the reply, so the spans are never too short.
Within a member the order of lines decides, and between members equal times may go either way, since no message is that fast. The library lost its shared file and its locks, and a shell script can write a history.
The price is two short writes for each operation.

**Where the parts meet.** Only the third was built.

- *In the leader,* as it joins the parts' records. It would have to carry and check hundreds of megabytes, and know of `mute`. A search could not stop at the failure.
- *A stop of the cluster for each line.* That is simple, but costs a round trip between hosts for every operation.
- *At a check.* All parts hear of each member that opens a name. If a member that asks for a check knows of no other, it is checked at once, as before. It cannot have seen the work of one that it has not heard of,
  since that news is no slower than a packet. Otherwise the request is a stop, each part sends what is new, and the asker's part checks all lines up to the request's time.
  That happens on one host too, so the final clock and the digest do not depend on the placement.

**A wrong guess.** Only a pass waited for such a check. But the workload asks for one and then raises if its last reads failed, and that exit ended the episode first: the cause was
`driver0 exited with 1` in place of `late-recovery`. Now any ending waits until the checks that were asked for before it are over.

**Drivers of 0ff946fc** may make a new `History()` in each round, on a store that they have wiped. Joining those would fail them falsely. So a history that names no model carries a random *instance*,
and a member's instances stay apart, and are checked only on request. One that names a model is joined by its name alone, and is also checked when its member exits with 0, so a forgotten `check()` is no pass.

**Missing messages** that a dequeue of unknown outcome could have taken make a queue's history `incomplete`. Jepsen calls them lost, which can fail a sound queue, and to excuse them would pass one that loses messages.
