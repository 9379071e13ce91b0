# An earlier backup turned a pass into `cluster-failed`

- **Found by:** The tester of operations, a model.
- **How it showed:** A caller's cluster was paused in Monday's backup, and had passed in Tuesday's. After Monday's was restored, and then Tuesday's, it read as failed for good.
- **Cause:** Monday's leader stored a failed ending under a higher term, and the highest counted.
- **Fix:** The key `ending/ID` names the term of a caller's cluster's ending, and no later one is read.
- **Test:** `an_ending_that_an_earlier_backup_added_does_not_replace_a_confirmed_one`.
- **Cost:** One more key for each such cluster. An earlier build ignores it, and leaves it behind if it removes the cluster.
- **Earlier builds:** Their clusters have no such key. For those, a failure does not hide an earlier verdict unless its clock is higher, which is the rule by which a leader adopts an ending. The test is `a_failure_does_not_hide_an_ending_that_an_earlier_release_did_not_name`.
- **Limit:** If an earlier build confirmed a failure, and a deposed leader's verdict landed afterwards, that verdict now shows. A batch's cluster [goes by its verdict](earlier-backup-changes-the-status-of-a-batchs-cluster.md).
- **Rejected:** Putting the term in `ended/ID`, a bare number that earlier builds of this format read. Deleting the endings of a history that is given up, which misses the embedded store and a log that is deleted by hand.
