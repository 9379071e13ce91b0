# `drain --wait` dropped the drain's deadline

- **Found by:** A tester, a model.
- **How it showed:** After `drain --deadline 4s`, `drain --wait` never ended.
- **Cause:** Each request gave the drain new terms.
- **Fix:** A request with no deadline leaves an operator's drain as it is.
- **Test:** `a_drain_that_is_asked_for_again_keeps_its_deadline`.
