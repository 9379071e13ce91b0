# A paused trunk kept the room that a caller's cluster needed to move

**Found by** the tester of the core under faults, a model, as a lead.

**How it showed.** It was not seen on a farm. The cluster would have failed at its drain's deadline, while a sweep went on one branch at a time.

**Cause.** Trunks gave way only to batches.

**Fix.** They also do on the hosts whose room is kept for a caller's moving cluster. Those are only hosts that could hold it without the queue's clusters.

**Test.** `a_paused_trunk_gives_way_to_a_callers_cluster_that_must_move`.

**Cost and limits.** The trunk boots again. A batch's moving episode gets no such help, since it can run again.
