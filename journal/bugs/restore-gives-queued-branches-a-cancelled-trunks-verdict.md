# A restore gave queued branches a cancelled trunk's verdict

- **Found by:** The tester of the operator's tools, a model.
- **How it showed:** A sweep was cancelled while its trunk booted, and a backup from before that was restored. All 20 branches were `incomplete` at once, and the batch `finished`.
- **Cause:** A cancelled trunk's ending goes to only one branch, but the batch's state decided that, and the restored store did not know of the cancel.
- **Fix:** The ending's own reason decides it too. That one verdict stays, and the other branches run.
- **Test:** `a_copy_of_the_store_from_before_a_cancel_runs_the_branches_that_got_no_verdict`. The tester's script passed too.
- **Cost:** None.
