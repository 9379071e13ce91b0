# A batch could read as it was before a commit that its caller had already heard of

**Found by** [the outside check](../checking-teams-and-moves.md), once, on crowded cores and with no fault in force. It was never released.

**How it showed.** `retry` of a mended bug printed `fixed` and exited with 3, "it was cancelled or is still running".

**Cause.** A read takes back each change whose commit has not landed, and learns that by polling the commit's future. That waited on a `watch` channel, which wakes its waiters in eight groups, one after another.
A future that has been polled before says "not yet" until its own group is woken. So if the writer's thread lost its core after the first group, the stream of verdicts ended, and the caller's next read took the end back.
A batch that had just been accepted could get 404 in the same way.

This cause is by reading, and by the test. The one failure left no trace that proves it.

**Fix.** The future looks at the count of landed writes each time that it is polled.

**Test.** `a_commit_has_landed_for_all_as_soon_as_one_hears_of_it`, whose first waker polls the other futures.

**Cost.** One more read lock for each poll. It was not measured.

**What failed, or was rejected.** The first guesses were a change of leader, and a farm that could only be read. The logs showed neither.
