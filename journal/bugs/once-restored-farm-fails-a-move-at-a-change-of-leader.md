# A farm that was once restored fails a move at a change of leader

- **Found by:** A tester of restores and moves, a model.
- **How it showed:** A farm was restored at some time, with its store intact. Later its leader is restarted while a caller's cluster is being moved. The cluster answers nothing for 10 s after the next one leads, and a drain with less than that left fails it, though another host is empty. 9b1f49ad moves it at once.
- **Cause:** `await_holders` waits in the first lease of every leader of a restored epoch, also for a cluster that is younger than the restore.
- **Fix:** A host's deadline stands still while the leader keeps one of its clusters waiting in this way. The move follows the wait.
- **What is left:** The wait itself. It also goes on for as long as silent hosts are spared: the tester saw 107 s, and the code allows ten minutes. An agent that must stop meanwhile still loses the cluster. A hold cannot be renewed meanwhile, so `lockstep hold` can exit with 3.
- **Weighed, and not built:** Undoing the wait, which would bring back [a rollback that nothing reports](restore-of-a-lost-store-rolls-a-moved-cluster-back.md). Waiting only after a restore that lost the store, and only until one leader has heard the hosts out, needs a new stored record.
- **Test:** `a_deadline_stands_still_while_a_restored_farm_keeps_a_part_waiting_for_a_decision`. In the tester's script the cluster now moves.
