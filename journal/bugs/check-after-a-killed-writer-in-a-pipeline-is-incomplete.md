# A check after a killed writer in a pipeline is `incomplete`

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A verdict member that runs `writer | tee log; check` is `incomplete` if a `signal` fault kills the writer, though the check passes.
- **Cause:** 25d816c1 takes no verdict from such a pipeline within 1 s.
- **Fix:** [A signal that reaches a checker must be expected](../signals-to-checkers.md). With the key, the check counts.
- **Test:** `a_check_after_an_expected_kill_of_a_writer_counts`.
- **What failed, or was rejected:** An assertion after the death lifted the doubt for a while. A tester, a model, got a false pass from the dead driver's own old assertion, which its filter flushed, so that was undone. To let any later program count would pass `driver | tee log; gzip log` with its driver dead, which the kernel cannot tell from a check. It was not built.
