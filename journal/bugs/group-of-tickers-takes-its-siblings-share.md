# A group of many tickers took its sibling's share

Found by a tester of the scheduler, a model. On one CPU, a group had 1,000 threads that woke at one instant every 50 ms, for 30 µs of work each. A busy group of the same weight had 7% with free computing,
and 35 to 45% with charged. Linux 6.1 gives a like program 49%. It was a regression of [c33abfde](group-on-two-cpus-starves-its-sibling.md).

**Cause.** Whether a thread goes first was judged only when it woke, and all woke before any ran. The group then had 46 ms at a stretch. A lead is bounded at 9 ms, so the rest was forgiven.

**Fix.** Where there are control groups, a thread that has waited over 1 ms to go first is judged again when it is chosen. If it is far ahead by then, it waits for its turn.
A thread that waited less is treated as before.

| the busy group's share of a CPU | before | now | due |
|---|---|---|---|
| free computing | 7% | 50% | 50% |
| charged, 4,000 threads of 5 µs | 35% | 50% | 50% |
| at twice the weight | 43% | 66% | 67% |
| two CPUs, 2,000 threads | 30% | 97% | 100% |

**Test.** `crowds::a_group_of_tickers_leaves_its_sibling_a_share` had 18% before. 120 drawn crowds of `nested_crowds.c` on three CPUs print the same before and after.

**Cost.** One more judgement for each thread that has waited so long. An old seed may give such a crowd another order. Speed was not measured.

**Not tried.** Judging every woken thread again. The thread that it displaced is waiting by then, which could change the answer for an ordinary wake on several CPUs.
