# A farm that was once restored fails a move at a change of leader

- **Found by:** A tester of restores and moves, a model.
- **How it showed:** A farm was restored at some time, with its store intact. Later its leader is restarted while a caller's cluster is being moved. The cluster answers nothing for 10 s after the next one leads, and a drain with less than that left fails it, though another host is empty. 9b1f49ad moves it at once.
- **Cause:** `await_holders` waits in the first lease of every leader of a restored epoch, also for a cluster that is younger than the restore.
- **Fix:** [Only the epoch that began a move may say that it did not happen](../restores-against-moves.md). So no leader waits before it answers.
- **Tried, and undone:** 7b248800 stopped a host's deadline while the leader kept one of its clusters waiting, and the cluster then moved. But a stopping agent's notice ran on. Another tester, a model, showed in 4 runs of 4 each
  that a second cluster with an open `exec` was then never cut off and moved, and that failed clusters handed in no output. That was worse. The deadline should run, and only the fenced cluster's failure be put off.
- **How long:** The wait also goes on for as long as silent hosts are spared: the tester saw 107 s, and the code allows ten minutes. An agent that must stop meanwhile loses the cluster. A hold cannot be renewed meanwhile, so `lockstep hold` can exit with 3.
- **Weighed, and not built:** Undoing the wait, which would bring back [a rollback that nothing reports](restore-of-a-lost-store-rolls-a-moved-cluster-back.md). Waiting only after a restore that lost the store, and only until one leader has heard the hosts out, needs a new stored record.
- **Test:** `reproducers/mended/once-restored-farm-fails-a-move-at-a-change-of-leader.sh`.
