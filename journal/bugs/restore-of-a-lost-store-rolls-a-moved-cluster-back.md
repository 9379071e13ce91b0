# A restore of a lost store rolls a moved cluster back

- **Found by:** A tester of the operator's tools, a model.
- **How it shows:** Host `a` is cut off just as its cluster moves to `b`, where that runs on to 50 s and flushes a file. The store is lost and restored, and `a` joins first. The cluster is then paused at 1 s on `a`, without the file, and nothing says so.
- **Cause:** The old part still awaits the move's decision, and the restored leader answers with the backup's placement, which lifts its fence. Once it is heard, the cluster is no longer `inherited`, so the living copy is removed.
- **Fix:** For a leader's first lease in a restored farm, a try that the record does not name gets no decision, and any other holder of a caller's cluster is asked where that is, even if the record's hosts have reported it. A cluster that is found gets a new placement, which lifts no old fence.
- **Test:** `a_restored_farm_does_not_wake_the_part_that_a_forgotten_move_left_behind`. The tester's script now finds the cluster at 50 s on `b`, with its file.
- **Cost:** In a farm that has been restored, a caller's cluster whose move a change of leader cuts short stands still for 10 s more, or [longer while hosts are spared](once-restored-farm-fails-a-move-at-a-change-of-leader.md).
- **Limits,** from reading the code: if `b` too stays away for that whole lease, [the old copy still wakes](restore-wakes-an-old-copy-while-its-new-host-is-away.md), since the leader cannot tell this from a move that was never decided. And if the host that was cut off has a part that stayed, of a spread cluster, that part stays fenced.
- **Not enough:** Waiting only while `may_have_moved`, since the fenced part's report ends that.

**Replaced.** A restored farm [no longer looks for clusters](../restores-against-moves.md). With the store lost this one is reported failed, and `farm/tests/restores.rs` requires that.
