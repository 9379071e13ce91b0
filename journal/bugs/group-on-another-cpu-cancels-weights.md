# A group on another CPU cancelled the weights of the rest

Found by a tester of the guest kernel, a model. Groups of weights 100 and 1000 had half of CPU 1 each, while a third was busy on CPU 0.

**Cause.** A choice for CPU 0 raised the parent's floor to the third group's standing, and both others were lifted to it.

**Fix.** A group whose runnable threads want only other CPUs has no part in a choice, and keeps its lead over the floor as that rises. They now have 9% and 91%.
[A group that is bound to several CPUs](group-on-two-cpus-outweighs-a-heavier.md) was still misjudged, and this rule [starved its sibling](group-on-two-cpus-starves-its-sibling.md). It has been replaced.

**Tests.** `crowds::weights_count_beside_a_group_on_another_cpu` and `drawn_crowds_get_their_shares` failed before.

**Cost.** With control groups and several CPUs, each choice also looks at the threads that run. Not measured.

**Considered.** A floor at the least of all runnable groups. A group that woke would start there, far behind the one on CPU 0, and starve it.
