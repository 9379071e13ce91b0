# A controller on a full etcd answered from the past

**Found by** a tester of operations, a model.

**How it showed.** While controllers moved one by one to a new etcd, one that was still on the full one denied a batch that the new leader had confirmed.

**Cause.** Its copy of the farm counted as current while the log's next entry did not exist. A live leader trims that entry within 10 s.

**Fix.** It lists the log, and the copy is current only if the last number is the same.

**Test.** `a_copy_is_not_current_once_the_entries_that_it_lacks_are_trimmed`.

**Cost.** A listing for each request, in place of one look, while nobody leads. Not measured.
