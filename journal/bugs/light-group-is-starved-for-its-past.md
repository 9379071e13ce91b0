# A control group that only ticked was starved for its past

Found by a tester of the guest kernel, a model. After 20 s of ticks at 2% of the CPU, a group's timers were 578 ms late once another group became busy.
It was a regression of deeed9b5, though the cause is older than its effect on timers.

**Cause.** A group is charged whenever any thread waits, even its own. The floors rose only at an ordinary choice, and not for a thread that a timer or a packet woke, or that its waker made way for.
So the group's lead over a sleeping one grew without bound.

**Fix.** The floors rise at every choice (`note_preferred`). Standings also start afresh when the member has been idle. The timers are now 0.1 ms late.

**Test.** `crowds::a_group_owes_nothing_for_ticking_alone`, with free computing, failed before.

**Cost.** With control groups, each such choice looks at the threads in the ordinary queue. Not measured. An old seed gives another order.
