# A first try that outlasted a change of leader was obeyed

**Found by** the tester of the project's record, a model, from what [an earlier fix](late-pause-undoes-a-resume.md) left.

- **It showed** with a proxy that kept the first try of a `pause`, a `drain` and a batch's submission, and passed them on after the controller's restart.
  The resumed cluster was paused, the host drained again, and the deleted batch was back.
- **Cause:** The ids of requests that were sent again were only in the leader's memory.
- **Fix:** The commands and both clients [name a moment](abandoned-order-undoes-a-later-one.md) with each order, which no other leader takes.
- **Tried, and undone:** Each later try was also stored, up to 16,384 of them, and loaded by each leader. The soak's rule `no_leak` failed on those keys in its first round, and the moment had made them needless for orders that name one.
  Letting them expire would have traded the guarantee for a time limit.
- **Test:** `late_requests::a_first_try_that_outlasts_its_leader_is_refused_and_no_try_is_stored`. The tester's script passes too.
- **Cost:** that of the moment.

**Checked by a model that did not write the change:** the new test was weaker than `a_later_leader_knows_which_tries_were_overtaken`, which it replaced, in two ways.
It no longer had a second try that a third overtakes, or tries that must still be obeyed after a refusal. Those are back.
And it no longer asked a new leader to refuse a try that names no moment. That demand was right, and went with the stored tries, and has since got [a fix of its own](late-try-without-a-moment-outlasts-its-leader.md).
