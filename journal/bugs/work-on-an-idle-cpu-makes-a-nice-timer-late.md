# Work on an idle CPU made a nice thread's timer late

Found by a tester of the guest kernel, a model. A thread of niceness 19 worked for 2.5 ms alone and slept. If another had become busy since, its timer was up to 175 ms late.
It was a regression of deeed9b5.

**Cause.** The floor rose only at a slice's start, so a thread's last slice stayed as a lead, though nobody had waited. A light group had the same lead if it woke another at the end of its job.

**Fix.** A thread that leaves while none waits raises the floor to what it has had. If it was the last to run, all leads end, of threads and of groups.

**Tests.** `crowds::a_thread_owes_nothing_for_an_idle_cpu` and the two `*_owes_nothing_for_work_before_a_wake`, with free computing, failed before.

**Tried, and undone.** Counting only the part of a slice in which another waited. A heavy group that woke then only drew level with a light busy one, which had a whole slice in the middle of
its jobs, and `a_group_within_its_share_wakes_on_time` failed. So a whole slice still counts if a rival comes during it and the member is not idle afterwards.

**Cost.** An old seed gives another order. Speed was not measured.
