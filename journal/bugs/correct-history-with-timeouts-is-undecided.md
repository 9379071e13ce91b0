# A right history with time-outs was `incomplete`

**Found by** a model that tested clients. 8,000 operations on five values, with one change in ten timing out, were too hard in 9 runs of 9.

**Cause.** The depth-first search used up uncertain changes on wrong orders, and found out much later. It also listed every chain of them
that leads to a value.

**Fix.** The [sweep](broken-history-within-bound-is-undecided.md) keeps 1, then 4, then 32 explanations for each value: those that leave
most changes to spare. Chains are found shortest first, and a compare-and-set that leads straight there rules out the others, since any of
them could stand in for it later.

**Test.** `histories_of_the_stated_size_are_decided_either_way_whatever_timed_out`. A survey decided all of 22 generated histories both
ways: up to 40,000 operations, from 2 values to all distinct, with up to 30% of changes timing out.

**Cost.** As for the sweep. The problem is NP-hard, so a history that was made to be hard can still be `incomplete`.
