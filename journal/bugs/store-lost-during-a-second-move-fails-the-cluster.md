# A store that is lost during a second move fails the cluster

- **Found by:** A tester of the operator's tools, a model.
- **How it shows:** After a backup, a caller's cluster moves from `a` to `b`. The store hangs and dies while it is moving on to `c`. After the restore it fails, as "host a was not running the cluster", though `b` and `c` both have it.
- **Cause:** Both parts are fenced, and the backup's placement lifts neither. `Locate` refuses a fenced part.
- **Fix:** A fenced part tells `Locate` which try it awaits. If the old part and the new one await the same, neither has run on, so the leader records that move, and the new part goes on.
- **Test:** `a_restored_farm_finishes_a_forgotten_move_that_both_hosts_await`. The tester's script now passes.
- **Cost:** One more kind of answer between agents and the leader.
- **Limits:** It is only for a caller's cluster with one part, whose two hosts come within a lease. A spread one still fails.

**Replaced.** A restored farm [no longer looks for clusters](../restores-against-moves.md). With the store lost this one is reported failed, and `farm/tests/restores.rs` requires that.
