# `retry` could not confirm a fix beside a known failed test

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** It said `too_seldom` of 30 failures in 30, or `fails_otherwise`.
- **Cause:** The old runs' other failures were not noted, and new runs with any failure were left out.
- **Fix:** Such a run counts if its failures have come together with the one in question. Otherwise the answer is `no_verdict`, with that reason. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `planted::a_fix_is_confirmed_beside_a_test_that_fails_before_and_after`.
