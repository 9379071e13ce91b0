# A paused leader and a stalled S3 together lost every cluster

**Found by** the tester of the record, a model.

**How it showed.** The leader woke, could answer no agent, and fenced them all.

**Cause.** Hosts were excused only while a commit waited, and owners never.

**Fix.** No lease of a host or an owner runs unless the leader could answer.

**Test.** `a_leader_whose_lease_has_lapsed_cannot_answer_though_it_has_nothing_to_commit`.

**Cost.** None.
