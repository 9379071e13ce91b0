# A start after the verdict pays a member's debt

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A service that was frozen at 0 s first ran after the tests, and the run passed. With no other service's error it is `incomplete`.
- **Cause:** Whether a kernel has confirmed a start is read as of the run's end, and has no time.
- **Fix:** None: it is open, and has had no attempt. That time would be new stored state.
- **Test:** Its script, in `reproducers/open`.
