# A group that has a CPU to itself gets too much of another

Open. Found by a model, in checking [the fix for groups on other CPUs](group-on-another-cpu-cancels-weights.md). A group of weight 100 has a thread bound to each of two CPUs.
One of weight 300 on the second should have at least 75% of it. It has under half, and had 56% before that fix. No reference was run on Linux.

**Cause.** A group has one standing for all CPUs. Each choice for the CPU that it has to itself ends its lead.

**Not tried.** A standing for each CPU, as on Linux, which needs a balancer for threads that are not bound. Keeping the whole lead would starve its second thread.

**Measured.** In the script, the heavier group has 53%, both now and on a6def2a0.
