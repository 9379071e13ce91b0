# An agent forgot revocations before the restored farm had them

**Found by** a model, the tester of the operator's tools.

**How it showed.** Only an agent's count outlasted the store. The restored one took no writes as that agent joined, and a revoked token then worked for good.

**Cause.** The leader only queued the revocations, and at once told the agent the position from before them.

**Fix.** An agent is told no position until all that was queued as it joined is stored.

**Test.** `an_agent_is_told_no_position_while_what_its_joining_changed_is_not_stored`.
