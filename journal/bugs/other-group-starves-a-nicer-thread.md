# Another group's waiting thread starved a nicer thread

Found by a tester of the guest kernel, a model. Niceness 5 beside 0 had 0.2% of the CPU in place of 25%, while a thread of a light group, or one bound to a crowded CPU, waited for long.

**Cause.** The member had one floor, which the long waiter held down. All others were clamped to 6 ms of their own time above it, which is higher for a nicer thread.

**Fix.** A thread is measured only against its rivals: the threads of its group that may have one of its CPUs. Each group has a floor for each CPU,
and a thread goes by the highest among its CPUs. Waiting threads are placed again when any thread's group or CPUs change. The nicer thread now has 24%.

**Tests.** `crowds::niceness_counts_beside_*` and `drawn_crowds_get_their_shares` failed before. The last draws weights, niceness, CPUs and naps from a seed. It has 4 crowds, and 60 passed once.
`a_waiting_thread_joins_a_slower_group` guards the new floors, and passed before too. They hold shares against the weights' arithmetic, and not against a run on Linux.

**Cost.** A kilobyte for each group, and a look at each of a thread's CPUs when it is queued. Speed was not measured. An old seed gives another order.
Shares were less even in [one mix of bound and free threads](bound-threads-make-up-for-their-past.md), until [lanes](group-on-two-cpus-starves-its-sibling.md) replaced these floors.

**Considered.** One floor, with the threads that are no rivals carried along as it rises. Another group's progress would then forgive the debts of nappers.
