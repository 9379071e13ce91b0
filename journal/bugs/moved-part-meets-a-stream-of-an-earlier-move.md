# A part that moved back to a host met a stream of an earlier move

**Found by** the tester of the core under faults, a model, as a lead.

**How it showed.** Repeated moves of a spread cluster often failed a try with "the cluster has ended". A later try worked. A loop showed it in 2 of 120 moves, and in none of 120 with the fix.

**Cause.** A part that was restored for a move dialled its peers under the cluster's plain id, though it needs none until the decision. Nobody claimed that stream, so it waited for 60 s. A part that arrived there meanwhile took it, found it closed, and ended.

**Fix.** An arriving part has no peers until its fence is lifted, under a name of that move's own.

**Test.** `moves_leave_no_streams_that_a_part_could_take_for_its_own_later`. A first one looked for the failed try, and passed without the fix: the fence usually comes before the part reads to the stream's end.

**Cost and limits.** None.
