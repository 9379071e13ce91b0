# A cancel forgot a failure that waited to run again

- **Found by:** A tester of [the fix for forgotten failures](../failures-stand.md), a model. It was never released.
- **How it showed:** An agent died while a failure's files were collected, and the batch was cancelled before the episode had another host. `collect` exited with 3, and nothing named the failure.
- **Cause:** Only a later attempt's ending made a verdict of a lost failure, and a cancel drops what is queued.
- **Fix:** Such a batch's conclusion is `failed`, with the failure's reason, and the command exits with 1.
- **Left:** The episode has no report, and is not counted among the failed. A report needs a cluster, and every cluster's hosts must be in the farm, which those of the lost attempt may have left.
- **Test:** `a_cancel_while_it_waits_to_run_again` in `late_mishaps.rs`.
