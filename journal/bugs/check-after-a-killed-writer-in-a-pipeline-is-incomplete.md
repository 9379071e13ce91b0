# A check after a killed writer in a pipeline is `incomplete`

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A verdict member that runs `writer | tee log; check` is `incomplete` if a `signal` fault kills the writer, though the check passes.
- **Cause:** 25d816c1 takes no verdict from such a pipeline within 1 s.
- **Fix:** In part: [an assertion after the death](driver-that-dies-of-a-term-under-wait-passes.md) now lifts the doubt, which mends the tester's script. It is open for a quick check that makes none.
- **Test:** Its script, in `reproducers/open`. It now makes no assertion.
- **What failed, or was rejected:** To let any later program count would pass `driver | tee log; gzip log` with its driver dead, which the kernel cannot tell from a check. It was not built.
