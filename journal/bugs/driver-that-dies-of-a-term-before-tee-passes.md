# A driver that died of a fault's `TERM` before `| tee` passed

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** The pipeline exited with 0, and the check never ran.
- **Cause:** [The rule](driver-that-exits-0-for-a-faults-term-passes.md) knew only the signalled process's own exit with 0.
- **Fix:** Its death counts as well if its output went to a filter.
- **Test:** A case of `a_success_that_a_faults_signal_asked_for_is_no_verdict_unless_that_is_expected`.
- **Cost:** None.
- **What failed, or was rejected:** To count every death would take the pass from a driver that checks how its child ended.
