# A group that had a CPU to itself got too much of another

Found by a model, in checking [the fix for groups on other CPUs](group-on-another-cpu-cancels-weights.md). A group of weight 100 has a thread bound to each of two CPUs.
One of weight 300 on the second should have at least 75% of it, and had 53%. No reference was run on Linux.

**Cause.** A group had one standing for all CPUs. Each choice for the CPU that it had to itself ended its lead.

**Fix.** In [the new choice](group-on-two-cpus-starves-its-sibling.md) it has a standing for each affinity, and divides its weight among them. The heavier group has 85%.

**Test.** `crowds::a_group_on_two_cpus_divides_its_weight` failed before.
