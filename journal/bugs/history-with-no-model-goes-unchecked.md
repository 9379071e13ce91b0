# A history with no model went unchecked

**Found by** a model that listed the manual's caveats.

**How it showed.** The manual warned that such a history was checked only by `check()`, and that two in one member were
not merged. A lost write passed in either case.

**Cause.** The library kept the behaviour from before there were models.

**Fix.** It is an ordinary register. So a spawned process or a pickled copy now works too. See [one proof for all
histories](../one-proof-for-histories.md).

**Test.** `a_history_with_no_model_is_joined_and_checked_unasked`.
