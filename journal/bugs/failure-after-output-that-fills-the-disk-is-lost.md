# A failure is lost if the run's output has filled the disk

- **Found by:** The author of [the fix](../failures-stand.md#what-is-left), a model.
- **How it shows:** A test prints more than its host's disk holds, and exits with 1. It runs twice, and ends as `cluster-failed`. By reading, a second attempt that printed less and passed would be the verdict.
- **Cause:** A cluster that cannot write its output fails, and that is a lost attempt unless the run had already failed.
- **Why it is open:** A run that went on without its output would still need room for its warps, and the blame for a full disk is laid by what is on it at the end.
- **Test:** [its reproducer](../../reproducers/open/failure-after-output-that-fills-the-disk-is-lost.sh).
