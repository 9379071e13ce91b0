# A worker in the background passed as a job

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** A run with a `duration` of five minutes passed after 2 s. So it did in 9b1f49ad, and 8801d050 said `incomplete`.
- **Cause:** [The rule for helpers](job-that-leaves-a-helper-is-no-job.md) could not tell it from a sound job that leaves an idle helper: both make the same calls.
- **Fix:** That part of the rule is undone.
- **Test:** `a_job_may_leave_a_helper_behind_but_no_server`.
- **Cost:** Such a job needs `verdict = true`, or must end its helper.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
