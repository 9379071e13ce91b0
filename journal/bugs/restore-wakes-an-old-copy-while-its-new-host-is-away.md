# A restore wakes an old copy while its new host is away

- **Found by:** The model that mended [a wider case](restore-of-a-lost-store-rolls-a-moved-cluster-back.md), from reading the code. Another model then showed it.
- **How it shows:** Host `a` is cut off just as its cluster moves to `b`, where that runs on to 50 s. The store is lost and restored, `a` joins, and `b` stays away. After the leader's first 10 s, `resume` runs the old copy on `a` from 1 s, and nothing says so.
- **Cause:** The old part still awaits the move's decision. `await_holders` withholds that only for the leader's first lease. Then the backup's placement lifts the old part's fence.
- **Fix:** None yet, and no more code was tried. With the store lost and `b` away, the leader cannot tell this from a move that was never decided. Until then, bring every host back before the restored controller starts.
- **Test:** `reproducers/open/restore-wakes-an-old-copy-while-its-new-host-is-away.sh`.
