# `retry` runs a trunk's faults without their branch

- **Found by:** The tester of the latest fixes to the farm and to findings, a model.
- **How it showed:** If a failure's branch has been renamed, `retry` also runs the file's top-level faults alone, and can say `still_fails` of a sound fix.
- **Cause:** b5587373 falls back on the trunk's faults when no branch has the name.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.
