# `logs --follow` ended early after an outage and a move

**Found by** the tester of the core under faults, a model.

**How it showed.** A controller lost the lead and took it again. At the cluster's next move the command exited with 0, without the later lines.

**Cause.** The stream waited for the moves of the term that had opened it, and took the old host's end for the cluster's.

**Fix.** A followed log ends in an error with its term. The client then opens it again, as at any change of leader.

**Test.** That of [the revoked token](revoked-token-keeps-its-streams-after-an-outage.md).

**Cost and limits.** One more request at each new term.
