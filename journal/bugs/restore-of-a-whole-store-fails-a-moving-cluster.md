# A restore of a whole store fails a cluster that is moving

- **Found by:** The author of [the rule](../restores-against-moves.md), a model, who listed it as a cost.
- **How it showed:** A restore, with a backup or `--as-it-is`, comes while a drain is moving a caller's cluster. The cluster fails, though the store has lost nothing. 0ff946fc kept it.
- **Cause:** Only the epoch that began a try may say that it did not happen, and nobody spoke for that epoch between the restore's halt and its end.
- **Fix:** While the farm is halted, each controller answers fenced parts from the halted state, after the checks that a new leader makes. The halt's claim bars every commit, so that is just a change of leader, which the model covers. It first sees that the state is still the latest, since a restore that fails lifts its halt.
- **Tried:** Two other ways were only weighed. A new epoch that trusts a store which looked whole would wake an old copy if that had gone back while all controllers were down. A deposed leader knows its own tries, but not the fate of a commit that it sent after the halt.
- **Wrong guess:** We took the first fix for whole, since its test with one controller passed. [The farm as an episode](../the-farm-as-an-episode.md) then failed two clusters with three controllers: a client waits 6 s for one that leads, which is longer than the halt. A fenced part now asks all of them.
- **Tests:** `a_move_that_is_open_during_a_restore_of_a_whole_store_costs_no_cluster` and `a_restore_of_a_whole_store_amid_moves_fails_no_cluster`.
