# A farewell that only sometimes came split one cause

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** Six failures after one fatal line made two groups.
- **Cause:** The whole message was hashed.
- **Fix:** A closing line is left out of the signature if it says nothing, or if it has no alarm and follows a fatal line. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `failure::tests::a_farewell_that_only_sometimes_comes_makes_no_other_cause`.
