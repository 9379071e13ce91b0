# A restore with a late mount ran episodes again that had verdicts

- **Found by:** A tester, a model, by reading. It then showed with the embedded store. On etcd no controller leads before the mount.
- **How it showed:** A store from the middle of a batch was restored, and the objects came late. `collect` then gave other clusters than it had before.
- **Cause:** A stranded batch has no queue, so its clusters were given up as the leader loaded them, and their endings were never adopted.
- **Fix:** Their records are kept until the batch goes on, and the endings that they left then become its verdicts. The rest are given up as before, and all are if the batch ends first.
- **Test:** `a_copy_of_the_store_keeps_later_verdicts_though_the_objects_come_late`.
- **Cost:** A stranded batch keeps its clusters' keys and output for longer.
- **Limit:** If a copy that is under way brings the submission before the results, those episodes still run again.
