# A removed trunk booted again after a change of leader

**Found by** a tester of the farm, a model.

**How it showed.** `rm` of an inherited trunk that was still setting up gave no verdict, and it booted again. `cancel` lost its verdict and its output.

**Cause.** That of [the failed set-up](failed-set-up-passes-after-a-change-of-leader.md): no branch was its heir.

**Fix.** The same.

**Test.** `an_inherited_trunk_that_ends_during_its_set_up_gives_its_verdict` has the cancellation. A removal ends by the same lines, and has no test with a change of leader.
