# Work between two spins was left off the clock

**Found by** a tester of the guest kernel's changes, which was a model. Three threads did 82 ms of work under a ticket lock, 18 µs at a time, in 25 to 40 ms.

**Cause.** A burst that spins after one lap was taken to have spun at once, so a store in that lap was put at its start, and the work before the store was let off.
Splits for contended spin locks made that common, since what follows a split is a first lap again. Before them, turns of 90 µs already read a quarter short.

**Fix.** A first lap that ends another's spin is treated as any other lap: the store and the start of its own spin are put at its middle.

**Test.** `short_turns_take_their_sum`. Its 10.8 ms of work read 3 to 6 ms before, and 15 to 19 ms now.

**Cost.** A hand-over with next to no work takes about 17 µs of cluster time, where it took 5 to 7. Turns of 18 to 90 µs read 35% to 65% long, on a crowded host.
Real time is about the same.

**Left.** A lap does not show where in it the store came, so a single turn can still read up to a quarter short. Putting the store at the lap's end would rule that out,
and would add 10 µs more to each hand-over. It was not tried.
