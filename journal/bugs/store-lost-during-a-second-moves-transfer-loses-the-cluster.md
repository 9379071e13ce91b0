# A store that is lost during a second move's transfer loses the cluster

- **Found by:** A tester of restores and moves, a model.
- **How it shows:** After a backup, a caller's cluster moves from `a` to `b`. The store is lost while its snapshot is on its way to the next host. After the restore it fails, though `b` has it whole. If the backup names the host that it was leaving, it hangs instead.
- **Cause:** `finish_move` needs a part that has arrived, and a holder that the record names is never asked.
- **Fix:** None yet, and no code was tried. A new host that is the same agent and has no such part cannot prove that none ran there, so the old part needs another proof.
- **Test:** `reproducers/open/store-lost-during-a-second-moves-transfer-loses-the-cluster.sh`.
