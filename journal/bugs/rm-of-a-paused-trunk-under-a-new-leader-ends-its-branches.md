# `rm` of a paused trunk under a new leader ended its queued branches

**Found by** the tester of the core under faults, a model.

**How it showed.** `rm` reached a new leader before the trunk's agent did. Seven queued branches got `incomplete`.

**Cause.** An inherited cluster counts as preparing until its host is heard, and a trunk that is not paused is cut off for all its branches.

**Fix.** Such a removal gets 503 until the trunk's hosts have joined, and the command asks again.

**Test.** `a_trunk_is_not_removed_before_its_host_has_told_a_new_leader_of_its_state`.

**Cost.** That `rm` waits for the host, or for its lease to run out.

**What failed, or was rejected.** Nothing.
