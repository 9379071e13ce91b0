# With several CPUs, a light group took a heavy group's

Found by a tester of the core, a model. On three CPUs, two threads of a group of weight 10000 had 68% each beside four of weight 1. Linux 6.1 gives them 99%. 82a61bc has it too.

**Cause.** While all of the heavy group's threads ran, the floor rose to the light group's standing. The heavy group was lifted to it and then charged for its slice, while the light group's running slices were not charged yet.

**Fix.** In [the new choice](group-on-two-cpus-starves-its-sibling.md), running slices are charged before groups are compared. One that stays runnable may be 6 ms below the floor. They now have 100%.

**Tests.** `crowds::a_heavy_group_keeps_its_cpus` and `drawn_free_crowds` failed before.

**Cost.** With control groups, each ordinary choice charges every running thread. Not measured.
