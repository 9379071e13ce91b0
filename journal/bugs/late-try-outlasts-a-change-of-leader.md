# A first try that outlasted a change of leader was obeyed

**Found by** the tester of the project's record, a model, from what [an earlier fix](late-pause-undoes-a-resume.md) left.

- **It showed** with a proxy that kept the first try of a `pause`, a `drain` and a batch's submission, and passed them on after the controller's restart.
  The resumed cluster was paused, the host drained again, and the deleted batch was back.
- **Cause:** The ids of requests that were sent again were only in the leader's memory.
- **Fix:** A later try is stored under `retried/` before anything that it changes, and each leader loads those. That covers every caller that numbers its tries.
  The project's own clients also [name a moment](abandoned-order-undoes-a-later-one.md), which no other leader takes.
- **Test:** `late_requests::a_later_leader_knows_which_tries_were_overtaken`.
- **Cost:** One small write for each try after the first that reaches a leader, and up to 16,384 keys. Earlier builds ignore them. Not measured.
