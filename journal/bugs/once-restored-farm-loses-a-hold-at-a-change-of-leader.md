# A farm that was once restored loses a hold at a change of leader

- **Found by:** A tester of restores and moves, a model.
- **How it showed:** A farm was restored at some time. Later its leader is restarted while a held cluster is being moved. `lockstep hold` stops its command and exits with 3: "it could not be renewed in time".
- **Cause:** `await_holders` keeps the old part fenced for a lease, and no gate answers renewals meanwhile. 3779a342 brought it, in mending [a rollback](restore-of-a-lost-store-rolls-a-moved-cluster-back.md), which was worse.
- **Fix:** [Only the epoch that began a move may say that it did not happen](../restores-against-moves.md). So no leader waits before it answers.
- **Test:** `reproducers/mended/once-restored-farm-loses-a-hold-at-a-change-of-leader.sh`.
