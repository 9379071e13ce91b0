# A lost host left an episode with large caps queued beside an idle one

**Found by** the tester of the operator's tools, a model.

**How it showed.** It said that it needed one host that was up, and one was.

**Cause.** The spread counted machines that were lost or drained, and the message gave another number.

**Fix.** Caps no longer spread a first attempt, and only open machines count, so the script passed already. Now the message has the real number, and a cluster that has outgrown the open hosts waits for one that is away.

**Test.** In `farm/placing/room/tests.rs`: `a_host_that_is_away_is_waited_for_only_by_a_cluster_that_has_outgrown_the_rest`.

**Cost.** None.
