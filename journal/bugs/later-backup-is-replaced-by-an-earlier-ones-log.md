# A later backup of etcd was replaced by an earlier one's log

**Found by** a tester of operations, a model.

**How it showed.** Both stores are lost. Monday's backup is restored by mistake, and then Tuesday's. The controller said that the store had gone back, and deleted Tuesday's batches from it.

**Cause.** The log that Monday's store begins skips to the date. Only that store knew which numbers it had left out, so to Tuesday's the log was simply ahead.
For a backup from before the upgrade, a `v1/mark` of the new release was taken as proof that the log had all of it.

**Fix.** A snapshot lists its history's gaps, and a store that is restored from it takes them over. A store whose last work lies in such a gap has commits that the log lacks.
If the log has no work that the store lacks, the leader fences it, waits a lease, deletes it and begins again. Otherwise there are two histories.
A backup from before the upgrade catches up unseen only if its mark is lower than the one that the log began with. With an equal mark, the log must know all its batches and ended clusters.

**Tests.** Those of `term/log/tests/later_copies.rs`.

**Cost.** One optional field in a snapshot, which earlier builds ignore. A real etcd that comes back after the farm has worked on its backup now needs a person.
So does a backup from within ten minutes of the upgrade, if one of its batches has been deleted since.

**Limits.** A snapshot of an earlier build lists no gaps, until the next replaces it. A crash while the idle log is being deleted can leave it with holes: no controller leads until `log/` is deleted, and etcd is untouched.
Two backups from before the upgrade with one mark and the same batches count as one.

**Rejected.** Noting the gaps in the label, which a log that is copied back overwrites while the snapshot stays.

**Since then,** terms and commits [order two backups with one mark](removed-cluster-comes-back-from-a-backup-before-an-upgrade.md), so one from just before the upgrade needs no person.
