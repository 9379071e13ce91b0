# A stopped `splice` kept its pipe from everyone

**Found by** a model that tested the guest kernel's latest fixes. Every other writer hung, even a non-blocking one. It came with the fix of
`splice-duplicates-and-drops-pipe-data`.

**Cause.** A stop leaves a thread inside its call here, where on Linux it leaves the call and unlocks the pipe.

**Fix.** Whoever meets the hold of a stopped or frozen thread breaks it. The bytes that such a splice was writing leave the pipe with it,
and what it does not write in the end is put back.

**Test.** `a_stopped_splice_lets_go_of_its_pipe_and_loses_nothing` in `io_pipe_pages.c`.

**Cost.** None that is known. Speed was not measured.

**Replaced.** That gave other readers later bytes first. Now [the thread leaves its call](stopped-thread-stays-in-its-call.md).
