# A restore wakes an old copy while its new host is away

- **Found by:** The model that mended [a wider case](restore-of-a-lost-store-rolls-a-moved-cluster-back.md), from reading the code. Another model then showed it.
- **How it showed:** Host `a` is cut off just as its cluster moves to `b`, where that runs on to 50 s. The store is lost and restored, `a` joins, and `b` stays away. After the leader's first 10 s, `resume` runs the old copy on `a` from 1 s, and nothing says so.
- **Cause:** The old part still awaits the move's decision. `await_holders` withholds that only for the leader's first lease. Then the backup's placement lifts the old part's fence.
- **Fix:** [Only the epoch that began a move may say that it did not happen](../restores-against-moves.md). The old part is dropped, and the cluster is reported failed.
- **Test:** `reproducers/mended/restore-wakes-an-old-copy-while-its-new-host-is-away.sh`.
