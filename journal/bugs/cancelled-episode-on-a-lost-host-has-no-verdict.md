# A cancelled episode whose host was lost got no verdict

**Found by** the tester of the known bugs, a model.

**How it showed.** The docs said so, against the promise that `cancel` gives running episodes `incomplete`.

**Cause.** The lost attempt was dropped, like the episodes in the queue.

**Fix.** It gets `incomplete`, with both reasons, as after `rm`.

**Test.** `farm_waiting::a_cancelled_episode_whose_host_is_lost_still_gets_its_verdict`. `a_host_that_is_lost_while_its_cluster_is_being_stopped_gives_no_failure` expected no verdict, and now expects one. The checks accept such a verdict, and do not ask for its faults or evidence.

**Cost.** None.

**What failed, or was rejected.** At first such a verdict's output was an empty reply, on which the checks crashed. It is now an archive of nothing.
It also had a `digest` over no members, and so counted as replayable. It now has none.

**Second opinion,** by another model. Both changes are right: the manual and the API promise `incomplete` to each running episode. One verdict, and not the three of `rm`, is right too, since a cancelled batch drops the branches that are queued. Both were looser than they need be. The test only counted, and now reads each verdict's two reasons. The checks took any words after "its batch was cancelled, and", so a guest kernel's crash during a cancellation passed, and they skipped all of its faults. They now accept that reason only in a round with faults, and still refuse faults that were not planned. In such a round any second reason is still accepted, since a report does not carry the loss's cause.

**A rule that was wrong.** Once such a verdict had no digest, its report said that it cannot be replayed, which is true, and `runs_are_replayable` objected.
That rule then passed over these verdicts.

**Second opinion on that,** by another model. The old rule was wrong: the recording goes with its host, so no product can replay such a run. The new one was too
loose. It took any excuse, and it also passed a lost run that claimed to be replayable. The product's excuse was wrong as well, "it has no verdict", and came
only from the missing digest. The controller now says "it was lost while it was being stopped", and the rule demands just that.
`lost_run_that_claims_a_replay` plants the case.

**The same rule was wrong once more.** In a soak of a6def2a0, a batch was cancelled while one host of a cluster was frozen for 14.9 s. As the manual says, the cluster was stopped by force after 10 s, and its report said that it cannot be replayed.
Our first replacement allowed that reason for any cancelled episode in a round with faults. A model that did not write it found that too loose, since a premature force would pass.
As it proposed, the rule now wants a pause, freeze or cut of 10 s or more, of one of that cluster's hosts, around the cancellation. Four planted cases show that it objects otherwise.
A second model found it stricter than the one before. It still excuses a long fault that overlaps the stop only briefly.
