# An earlier backup changed the status of a batch's cluster

- **Found by:** The tester of the recent fixes of the store, a model. Its script was lost, so the bug was shown again from its name and the code, in a unit test.
- **How it showed:** A batch's cluster ran in Monday's backup, and had its verdict in Tuesday's. Monday's was restored, and ended it in another way. After Tuesday's was restored, its status and record were not those of its verdict.
- **Cause:** [`ending/ID`](earlier-backup-turns-a-pass-into-cluster-failed.md) is kept only for callers' clusters. A verdict names its term too, but only `collect` went by that, and other requests by the highest.
- **Fix:** When a request names a batch's cluster that has several endings, the leader looks up its verdict, and remembers the term.
- **Test:** `an_ending_that_an_earlier_backup_added_does_not_replace_that_of_a_verdict`.
- **Cost:** For such a cluster only, each leader reads the batch's chunks once, up to a thousand.
- **Rejected:** A key for each cluster, which chunks exist to avoid.
