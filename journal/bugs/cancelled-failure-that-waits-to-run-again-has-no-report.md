# A failure in a cancelled batch can have no report

- **Found by:** The author of [the fix for the forgotten failure](cancel-forgets-a-failure-that-waits-to-run-again.md), a model.
- **How it shows:** An agent dies while a failure's files are collected, and the batch is cancelled before the episode has another host. `collect` exits with 1, but writes no report, and the batch counts 0 failed.
- **Cause:** Only a later attempt's ending makes a report of a lost failure, and a cancel drops what is queued.
- **Why it is open:** A report needs a cluster, and every cluster's hosts must be in the farm, which those of the lost attempt may have left.
- **Test:** [its reproducer](../../reproducers/open/cancelled-failure-that-waits-to-run-again-has-no-report.sh).
