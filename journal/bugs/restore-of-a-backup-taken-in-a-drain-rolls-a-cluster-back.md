# A restore of a backup that was taken in a drain rolls a cluster back

- **Found by:** A tester of restores and moves, a model.
- **How it showed:** A backup is taken while `a` is draining. `a` is cut off just as its cluster moves to `b`, where that runs on to 50 s and flushes a file. The store is lost and restored, and `b` joins a second after `a` and `c`. The cluster ends up at 1 s on `c`, without the file, and nothing says so.
- **Cause:** The drain begins a move of the fenced old part, and `record_move` drops every answer while a move has targets. If the target is `b`, `clear_targets` would remove the living copy outright.
- **Fix:** [Only the epoch that began a move may say that it did not happen](../restores-against-moves.md). The old part is dropped, and the cluster is reported failed.
- **Test:** `reproducers/mended/restore-of-a-backup-taken-in-a-drain-rolls-a-cluster-back.sh`.
