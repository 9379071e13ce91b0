# A restore signed a session in again

**Found by** a model, the tester of the operator's tools.

**How it showed.** A copy of the cookie of a session that had signed out since the backup got 200.

**Cause.** A restore carried revocations over, and not sign-outs.

**Fix.** It joins the sign-outs of both states.

**Test.** `a_session_stays_signed_out_over_a_restore`.

**Cost and limits.** No note has them, so those since the backup are lost with the store. A session ends within a week, or with its token.
