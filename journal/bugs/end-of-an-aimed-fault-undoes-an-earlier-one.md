# The end of an aimed fault undid an earlier one

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** Of two kills of the leader, the second one's `lasting` restarted the first one's member. After a `heal`, the next partition never ended.

**Cause.** An end took the first hunt with its words, and hunts that were over stayed in the list.

**Fix.** An end names its fault by an id, and a hunt is over once nothing of it is in force. See [faults that have an id](../fault-identity.md).

**Test.** `an_end_ends_its_own_fault_and_counts_from_the_hit` in `fault_courses.rs`, and `aimed_faults_do_what_their_choices_do_as_plain_faults`.
