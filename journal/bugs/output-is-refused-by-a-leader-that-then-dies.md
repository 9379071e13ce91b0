# A short-lived leader refused finished clusters' output

**Found by** a tester of the farm, a model.

**How it showed.** Three times in 209 kills, a hand-in got "part 0 is over", which cost an attempt.

**Cause.** Read, and not reproduced: replies to agents do not wait for the store. So a leader could refuse for a reason that it never committed, and the agent marked its run as failed.

**Fix.** A refusal waits until the leader's writes are durable and it still leads.

**Test.** `output_is_refused_only_for_a_reason_that_the_next_leader_will_know`.

**What failed, or was rejected.** It was first ruled out, on the wrong guess that all replies wait. Whether this is the only way to that message is not shown.
