# A cached read from the middle still makes a stall `incomplete`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A service read the same part of a read-only shared file again, as with a jar or SQLite, and a stall of its disk was owed.
- **Cause:** [What counts as cached](cached-read-of-a-shared-config-makes-a-stall-incomplete.md) is only what was read from the file's start on.
- **Fix:** None: it is open, and has had no attempt. `optional = true` waives it.
- **Test:** Its script, in `reproducers/open`.
