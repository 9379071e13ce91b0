# A store that is lost during a second move's transfer loses the cluster

- **Found by:** A tester of restores and moves, a model.
- **How it showed:** After a backup, a caller's cluster moves from `a` to `b`. The store is lost while its snapshot is on its way to the next host. After the restore it fails, though `b` has it whole. If the backup names the host that it was leaving, it hangs instead.
- **Cause:** `finish_move` needs a part that has arrived, and a holder that the record names is never asked.
- **Fix:** The promise was [narrowed](../restores-against-moves.md). The cluster is still lost, but it never hangs: it is reported failed at once, for the restore, and leaves no part.
- **Test:** `reproducers/mended/store-lost-during-a-second-moves-transfer-loses-the-cluster.sh`.
