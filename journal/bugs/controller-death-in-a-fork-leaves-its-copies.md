# A controller's death in a fork left its copies listed

**Found by** the tester of the record, a model.

**How it showed.** 30 copies stayed as failed clusters.

**Cause.** The next leader could not tell them from clusters that a caller knew of.

**Fix.** As for [a fork that fails in a stall](failed-fork-keeps-some-copies.md).

**Test.** In `farm/placing/tests.rs`: `a_fork_keeps_all_of_its_copies_or_none_wherever_its_leader_stops`.

**Cost.** None more.
