# One moved line stood for any number of new failures

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** Two bare assertions failed where one had, and neither was new.
- **Cause:** Each new line could take the same old one.
- **Fix:** Lines are matched one to one. If more have come than gone, all of those are new. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `failure::tests::one_line_that_has_gone_does_not_stand_for_two`.
- **Cost:** The known one is then new too, once.
