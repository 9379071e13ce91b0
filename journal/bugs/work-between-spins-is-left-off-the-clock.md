# Work between two spins was left off the clock

**Found by** a tester of the guest kernel's changes, which was a model. Three threads did 82 ms of work under a ticket lock, 18 µs at a time, in 25 to 40 ms.

**Cause.** A burst that spins after one lap was taken to have spun at once, so a store in that lap was put at its start, and the work before the store was let off.
Splits for contended spin locks made that common, since what follows a split is a first lap again. Before them, turns of 90 µs already read a quarter short.

**Fix.** A first lap that ends another's spin is treated as any other lap: the store and the start of its own spin are put at its middle.

**Test.** `short_turns_take_their_sum`. Its 10.8 ms of work read 3 to 6 ms before, and 15 to 19 ms now.

**Cost.** A hand-over with next to no work takes about 17 µs of cluster time, where it took 5 to 7. Turns of 18 to 90 µs read 35% to 65% long, on a crowded host.
Real time is about the same.

**Left.** A lap does not show where in it the store came, so a single turn can still read up to a quarter short. And a waiter is watched only until its release, so one that is released
with the next holder can see that one's store at once. Splits hide that now. Without them, 8d9fc9c read turns of 300 µs among three threads as 189.

**Other shapes.** Ticket and MCS locks, barriers and turn counters, on 2 to 8 CPUs and also between processes, read 1.07 to 3.9 times their work, with turns of 8 to 190 µs. That was at a load of 30 to 60 on 32 cores.
A quiet host was not tried, and has less overhead to hide an error. Turns of 8 or 25 µs under a spin lock that each end in a clock reading read 0.5 to 1.8 just before this fix, and 0.35 to 1 in 8d9fc9c.
No thread finds that lock held, which is [the open case](work-under-one-lock-runs-side-by-side.md).

**Tried, and left.** A second fix put each store and the start of each spin at the lap's end, and watched a released waiter until it ran. It stepped up to 64 instructions first, so that a bare hand-over needed no lap.
It passed the tests of CPUs, timers and replays. But turns of 8 µs read 26 to 79, and turns of 25 µs read 63 to 117, since the host's timer is often missed, which makes a lap of 20 µs one of 60.
No shape was found that read short without it and right with it.
