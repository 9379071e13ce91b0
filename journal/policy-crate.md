# The scheduler's policy is a crate with no I/O

**Problem.** `sched/` had 97 constants, 25 statics and four unit tests, so a rule could be tried only by running a guest. Several budgets were one token bucket written out again,
and throttled and plain nanoseconds were both `u64`.

**What moved** to `lockstep-policy` (17d23f60) is what a replay does not need: debts, spare time, the bound on receiving, the signs that call for splits, and what splits and looks may cost.
The kernel measures, asks and logs. Plans ask it for what they need through a trait, since finding the next rival costs more than most plans do. A struct of facts would have found it for every burst.

Seven of the limits are now one `Budget`: spells, steady splits, tasks, the credit's pace, two kinds of look, and receiving. The credit itself only runs down, and the tries for contended locks and starved spinners are counts.

**What did not.** `shares.rs` walks tasks and control groups, and a replay depends on it. The kernel's clock is `u64` throughout, so `HostNs` and `ClusterNs` end at the crate's border, and `burst.rs` and `beside.rs` still
convert by hand.

**Checks.** Against f95b8635, etcd ran at 1.00 (0.99 to 1.00) and Sentinel at 0.98 (0.97 to 1.01), in three races each. With free computing, Sentinel and leases gave the same digests.
One thing changed on purpose: waking up is excused only to the thread that woke, where it went to whichever took the next step.

## The run queue followed

`shares.rs` and the queue now know a thread and a group only by two traits, and are given the time. The count of idle spells was a static that every standing read. It is now stamped only as a thread joins or leaves.
Their tests give CPUs to made-up threads: shares by niceness and by weight, and nobody starved or waiting beside a free CPU.

That made room for a short way. A thread that wakes on an idle member is given a CPU with no reckoning, which is made up for if a rival comes. A test runs drawn wakes both ways, and finds the same turns.
[It gains](cost-of-a-turn.md) 2 to 5% on etcd. Doing the same while nobody waits, on several CPUs, was not built: all of `shares.rs` is 1.5% of kubeadm.

## Two tests that passed on the best of eight runs

Both now ask for one. These runs were on two cores beside two busy loops, at a load of about 60.

**Spins in Go, Java and Python** needed no change. The bound is 1,250 µs a hand-over. The slowest of 182 runs of Python took 279, of 16 in Java 222, and of 16 in Go 13.

**Steered work** compared two sums of four long turns, and the host's speed drifts within those. To see what the test catches, a kernel was built that takes any detour for the end of a spin.

| the program compares | runs under 90%, which fail | the same with the planted fault |
|---|---|---|
| sums of 4 turns of 50 million rounds, as before | 2 of 12 | 8 of 8 |
| the median of 15 pairs of 50 million | 4 of 20 | 8 of 8 |
| of 25 pairs of 15 million | 0 of 24 | 5 of 8 |
| **of 51 pairs of 15 million** | **0 of 20**, and the least was 95% | **8 of 8** |
