# A group on two CPUs starved its sibling

Found by a tester of the guest kernel, a model. Of two groups of equal weight, one had a thread bound to each of two CPUs. With a 500 µs ticker beside them, the other had 0 ms of 2,000 on the CPU that they shared.
Linux 6.1 gives it 51%. It was a regression of 0fe262bf.

**Cause.** A group had one standing for all CPUs, and its parent one floor. Each choice for CPU 1 ended the first group's lead, and carried the second up with the floor while it waited.

**Fix.** The choice was written anew (`sched/shares.rs`), since each earlier special case had bred another.

- A group's threads and children compete by one rule: least CPU time for the weight.
- Those with the same set of CPUs form a lane, with one floor. A child has a standing in each lane that it has threads in, and divides its weight among them by their loads.
- Each CPU goes to the lane of the lowest rank there. A lane's rank stays near that CPU's floor, by an offset that moves the whole lane.
- No floor rises past one that waits, and every lead is bounded. So each waiter's turn comes.
- A thread that a timer or a packet woke goes first only on the CPUs where it is not far ahead. That is now judged at the heavier of the two weights, and was at the rival's,
  which a bounded lead could never reach beside a much lighter rival.

The sibling now has 66%, which is what Linux's division of weights gives on paper.

**Tests.** `crowds::a_group_on_two_cpus_leaves_its_sibling_a_share`, `a_napper_leaves_its_neighbour_a_share`, `drawn_free_crowds` and `drawn_bound_crowds` failed before.
`drawn_mixed_crowds` and `the_deepest_group_has_its_share` passed before too. They hold shares against arithmetic, and not against a run on Linux.

**Measured.** `nested_crowds.c` with `SURVEY=1`, free computing, 500 ms for each crowd. A crowd is wronged if a busy thread has under 85% of its share, less 12 ms,
or any waits for longer than its share takes to earn 30 ms. The worst is the least part of its share that a busy thread had, among shares over 5%.

| affinities | before: 60 crowds on 2 CPUs | now: 300 crowds on 2 to 4 |
|---|---|---|
| none | 13 wronged, worst 0.46 | 4, 0.52 |
| one CPU each | 18, 0.00 | 7, 0.54 |
| any, against a lower bound | 9, 0.00 | 0, 0.98 |

No wait is now longer than a share takes to earn 11 ms. Of the naps of threads within their share, 0.2% end over 400 µs late, and 0.4% did.

**What is left.** All seven bound crowds have a napper in a group on several CPUs. The model takes it to be busy, and so divides that weight wrongly. In the free ones, a ticker ends all slices at once, so a group has several CPUs or none,
and its heaviest thread cannot use its part. Charging a slice in advance might mend that, and was not tried.

**Cost.** A kilobyte for each group and each lane. A choice looks at each waiting child of the groups on its way, and at the threads that run. Work that idle time paid for no longer counts in a standing.
An old seed gives another order. Speed was not measured, but for [the nappers](nappers-in-a-control-group-take-seconds.md).

**Tried, and undone.** One offset for each lane, raised when it won: a lane that raced on another CPU levelled two that shared this one, and one had 19% in place of 26% or more.
Raising the floors of all unwanted CPUs when a thread left: 20% for 38%. Ignoring what a rival is owed when a napper wakes: 13% for 17%.
Dividing a weight by the number of threads: 16% for 49%, and 29 bound crowds wronged.
