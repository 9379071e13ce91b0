# A check after a killed writer in a pipeline is `incomplete`

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A verdict member that runs `writer | tee log; check` is `incomplete` if a `signal` fault kills the writer, though the check passes.
- **Cause:** 25d816c1 takes no verdict from such a pipeline. It stays, since the false pass that it mends is worse.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.
