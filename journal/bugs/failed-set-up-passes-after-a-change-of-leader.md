# A failed set-up passed after a change of leader

**Found by** a tester of the farm, a model.

**How it showed.** The leader changed while a trunk with `fork_at = "setup_complete"` was setting up. The set-up failed, the trunk booted again, and a lucky second boot passed every branch with one attempt.

**Cause.** A trunk's verdict goes to the branches that fork after its end. That end was a cluster time, and the branches' times counted from set-up, so none was an heir. The old leader's goal for the trunk had hidden that. The same comparison threw away every sound inherited trunk, and the guard against a fork that comes too late was skipped for such episodes.

**Fix.** Those times have [a type of its own](../time-from-set-up.md). A trunk that ends before its set-up has seen no fork. An inherited trunk is asked when it was set up, which the guard now uses too.

**Test.** In `placing::tests::inherited`: `an_inherited_trunk_that_ends_during_its_set_up_gives_its_verdict`, `an_inherited_trunk_is_forked_where_it_stands_unless_an_old_order_has_moved_it_on` and `twins_get_the_same_verdicts_from_the_same_boot_at_whichever_commit_the_leader_changes`.

**Cost.** A new leader reads each trunk's record in place of its status. Not measured.
