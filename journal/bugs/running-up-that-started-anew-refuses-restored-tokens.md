# A running `up` that had started anew refused restored tokens

**Found by** a model, the tester of the operator's tools.

**How it showed.** `restore` exited with 0, and every team got 401 until `up` was restarted.

**Cause.** The restore replaces the token's file, which `up` read only as it started.

**Fix.** The restore deletes `env` too, which names the old token, and `up` starts over when it sees both.

**Test.** `an_up_that_started_anew_serves_a_restored_farm_with_its_tokens_and_revocations`.

**Cost and limits.** To start over at any change of the token's file was rejected, since that would end callers' clusters unasked. A farm that a restore gives up has none.
