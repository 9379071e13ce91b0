# A pipe's end waited for a nicer reader

Found by a tester of the guest kernel, a model. An ordinary reader saw the end up to 177 ms late, behind one of niceness 19 that waited for the CPU. Linux takes under 1 ms.
It was a regression of deeed9b5.

**Cause.** `WaitQueue::notify` woke only the first in line for a hang-up or an error too. The others heard of it once that one had run.

**Fix.** `ERR`, `HUP` and `RDHUP` wake the whole line. The last is how a shutdown for reading shows.

**Tests.** The four `crowds::all_*_hear_of_*` tests, with free computing, failed before: a pipe's readers and writers, and a socket's receivers and acceptors.

**Cost.** An error on a datagram socket wakes all its receivers, though only one takes it. Not measured.
