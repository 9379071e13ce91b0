# A backup of a history that was given up replaced a batch of the same name

- **Found by:** The tester of the recent fixes of the store, a model. Its script was lost, so the bug was shown again from its name and the code, in a unit test.
- **How it showed:** As [before](abandoned-backup-replaces-the-upgraded-log.md), a backup from a history that was given up was restored under an upgrade's log. Both had run a batch `nightly`, and the log's was replaced unseen. If the farm had taken work since, the backup's was dropped instead.
- **Cause:** Batches were compared by name.
- **Fix:** They are compared by name and stamp. One that both have must also have gone on in the backup: it is ended or removed if the log's is, and no verdict or chunk differs. Otherwise there are two histories.
- **Tests:** `a_later_backup_replaces_a_log_only_if_it_has_gone_on_with_the_same_batches` and `a_later_backups_batch_is_not_given_up_for_another_of_its_name`.
- **Cost:** Those cases need a person.
- **Limit:** If one batch ran in both histories, had not ended in the log's, and has its verdicts packed only in the backup's, they are not compared.
