# In a control group, many nappers took seconds

Found by a tester of the guest kernel, a model. Once any group existed, 20 naps of 10 ms by each of 2,000 threads took 12 s on the guest's clock. 82a61bc takes 0.4 s, and Linux 0.9 s.
With no group, each `sched_setaffinity` or fall in niceness was as slow.

**Cause.** Each wake and each choice walked all waiting threads, and each such call had them all queued again. The guest's clock is charged for that, so the queue never drained.

**Fix.** Each group [has its own queues](group-on-two-cpus-starves-its-sibling.md), and only their first threads are looked at. A change to one thread places only that one anew.
The naps take 0.66 s in a group and 0.67 s in the root, with a debug build on a crowded host.

**Tests.** `crowds::nappers_in_a_group` and `threads_that_set_their_affinity` failed before, by factors of 18 and 9.

**What is left.** A choice still looks at each child group in which a thread waits. A write to `cpuset.cpus` or `cgroup.subtree_control` looks at each waiting thread once.
