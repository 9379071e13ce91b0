# A restore of a backup that was taken in a drain rolls a cluster back

- **Found by:** A tester of restores and moves, a model.
- **How it shows:** A backup is taken while `a` is draining. `a` is cut off just as its cluster moves to `b`, where that runs on to 50 s and flushes a file. The store is lost and restored, and `b` joins a second after `a` and `c`. The cluster ends up at 1 s on `c`, without the file, and nothing says so.
- **Cause:** The drain begins a move of the fenced old part, and `record_move` drops every answer while a move has targets. If the target is `b`, `clear_targets` would remove the living copy outright.
- **Fix:** None yet, and no code was tried. The leader could begin no move of a cluster that may turn up elsewhere, or give the try up when it does.
- **Test:** `reproducers/open/restore-of-a-backup-taken-in-a-drain-rolls-a-cluster-back.sh`.
