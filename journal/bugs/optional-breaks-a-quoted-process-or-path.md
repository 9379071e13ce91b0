# `optional` broke a quoted process or path

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** `lockstep fault` took the second word of `Web Content` for a key.
- **Cause:** `to_line` cut off such a key, and then did not look for free text in the rest.
- **Fix:** The arguments before the key are read as a fault without one is.
- **Test:** `a_key_may_follow_free_text`.
- **Cost:** None.
