# Niceness counted for nothing beside a control group

Found by a tester of the core, a model. A root thread had 50% of the CPU beside a busy group, whether its niceness was 19 or -10. Linux 6.1 gives it 1.7% and 90%. 82a61bc has it too.

**Cause.** A group's own threads competed against its children as one side, with the usual weight for each.

**Fix.** In [the new choice](group-on-two-cpus-starves-its-sibling.md), each thread competes against the children by its own weight. At niceness 19 it leaves the group 99%.

**Test.** `crowds::niceness_counts_beside_a_group` failed before.
