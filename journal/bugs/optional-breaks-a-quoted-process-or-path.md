# `optional` breaks a quoted process or path

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** `lockstep fault` took the second word of `Web Content` for a key.
- **Cause:** `to_line` cuts off such a key, and then does not look for free text in the rest.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.
