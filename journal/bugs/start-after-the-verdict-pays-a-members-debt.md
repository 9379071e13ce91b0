# A start after the verdict paid a member's debt

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A service that was frozen at 0 s first ran after the tests, and the run passed. With no other service's error it is `incomplete`.
- **Cause:** Whether a kernel has confirmed a start was read as of the run's end, and has no time.
- **Fix:** A run that owes such a start cannot pass, so it does not go on for a recovery.
- **Test:** `no_start_after_the_verdict_counts`.
- **Cost:** A crash loop in that run is left undecided, so it is `incomplete` and no failure.
- **What failed, or was rejected:** To keep the time of each start would be new stored state. It was not built.
