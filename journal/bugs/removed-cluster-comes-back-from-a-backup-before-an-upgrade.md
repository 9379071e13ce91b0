# A removed cluster came back from a backup before an upgrade

**Found by** a reviewer of recent changes, a model. It was a regression of the fix of [a later backup](later-backup-is-replaced-by-an-earlier-ones-log.md).

**How it showed.** On the last release: a backup of etcd, `lockstep rm`, and an upgrade. When only etcd was restored, the cluster was listed again without its results. If the farm had taken work since, no controller led.
The reviewer also suspected that a backup from between an upgrade's skip to the date and its first claim was refused as `Two histories`. It was.

**Cause.** Of two stores with one mark, the one that had more counted as the later, though `rm` takes away and does not raise the mark. And the number that an upgrade skips to lies in its own gap, so it looked like a commit that the log was begun without.

**Fix.** The new leader's head keeps the term and commit of the earlier release's last, until the store is first changed, and the log's label notes them. They order two stores with one mark.
A backup that is earlier, or whose order is unknown, catches up unseen. A store whose entry lies in a gap of its own has no commit there.

**Tests.** The last four of `term/log/tests/later_copies.rs`, which all failed before. The reviewer's script passes too, in each of its forms.

**Cost.** One optional field in the head and one in the label, which earlier builds ignore.

**Limits.** A later backup is still replaced by an earlier one's log if both have one mark and an earlier build began that log, or if it was taken between an upgrade's skip and its first claim.
With its `v1/mark` put back too, an earlier backup still looks like a store that the earlier release has gone on from, since that may have lower terms as well.
That last case is [now two histories](removed-cluster-comes-back-with-its-backups-mark.md).
