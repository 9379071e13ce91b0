# A template beside a verdict service never ran

**Found by** a model that tested verdicts. `verdict = true` on one service turned all test commands off.

**Cause.** Templates run only with a `duration`, and there is no default one beside a verdict member.

**Fix.** Files among the templates are a debt of [the ledger](../ledger.md) with or without a `duration`, and the reason says to give one.

**Test.** `compose::ledger::a_template_that_cannot_run_is_no_pass`.

**Cost.** Not taken: to start them by default. Whether an image has any is known only once it has booted, and the duration shapes the sweeps before that.
