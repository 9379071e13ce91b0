# A removal was refused on a full etcd after an upgrade

**Found by** a tester of the controller, a model.

**How it showed.** If the farm had taken no work since its upgrade, `cancel --delete` said that the store is full.

**Cause.** It was refused on purpose while a gap had no work, since a log that turned up would have undone it. Only the head said whether a gap had work, and a full etcd's head cannot change.

**Fix.** Work that is only in the log counts too, both when a gap is found filled and when a leader catches up. So a backup from early in a gap no longer forgets that work came later.

**Test.** `a_log_that_turns_up_undoes_no_work_that_only_the_new_log_has`. It replaces the check of the refusal in `a_commit_to_the_log_alone_reaches_the_next_leader_and_overtakes_no_other`.

**Cost.** A store that catches up from a snapshot with any batch in it counts as having taken work, so a log that turns up later needs a person.
If another log takes the place of the one that has the removal before etcd has room, the batch is back, and whole.

**Second opinion,** by a model that did not write the change: the new test was looser. The old one's store had gone on without a log that it was known to have had, and the new one brought that log back only as a copy.
Mounted over the new log, it undid a confirmed removal with no error. So such a store refuses the removal again until it has taken work, and the test checks that, and a mount after a replay.
An upgraded store still takes it, so the last cost above remains for a backup from before the upgrade whose log is away: nothing tells that from a first upgrade.

**Third opinion,** by another model, on that change to the test: it keeps each earlier case and adds the mount, but it was looser in one way. It no longer had any store with a numbered gap take the removal,
and the store that did take it was an empty one, not an upgraded one. An upgrade's gap does have numbers, from 1, so this bug was back. Such a gap now allows the removal, as was meant.
`an_upgraded_store_takes_a_commit_to_its_log_alone_before_any_other_work` checks it, and failed before.
