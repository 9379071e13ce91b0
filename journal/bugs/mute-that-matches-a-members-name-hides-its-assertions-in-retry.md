# A mute that matched a member's name hid its assertions in `search` and `retry`

**Found by** a model that tested the fixes to verdicts and findings. The pattern `unreachable` hid a new failure, and `retry` said `fixed`.

**Cause.** Three places matched patterns, and only the agent's had been mended.

**Fix.** All three call `mutes_assertion`.

**Test.** `reproducers/mended/mute-that-matches-a-members-name-hides-its-assertions-in-retry.sh`, which the tester saw fail three times of three.
