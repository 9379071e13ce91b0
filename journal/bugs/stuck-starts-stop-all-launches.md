# Starts that were stuck on 128 hosts stopped all launches

**Found by** a model, in [the journal](../placing-step-by-step.md).

**How it showed.** It was not seen.

**Cause.** They used up what the leader allows to be starting at once.

**Fix.** A start counts for its first 30 s only. Hand-ins count for as long as they take, since a store that takes none should stop the farm.

**Test.** `a_start_that_is_stuck_on_its_host_holds_others_up_only_for_a_while`, with one played agent.
