# A restore during a move back hangs an episode for ever

- **Found by:** A tester of the operator's tools, a model.
- **How it showed:** After a backup, an episode moves from `a` to `b`. The backup is restored while it is moving back. The farm lists it as running on `a`, and its clock never moves again.
- **Cause:** The restored record has the backup's placement. That is neither of the two that the fenced part on `a` knows, so it waits to be removed. But `a` is the record's host, so nobody removes it.
- **Fix:** [Only the epoch that began a move may say that it did not happen](../restores-against-moves.md). A part that gets no answer is dropped, and the episode runs again.
- **Tried:** A restored leader now finishes a move that both hosts await, which mends the same hang of a caller's cluster with one part. No code was tried for episodes. To look for those too would keep a disowned copy running for a lease, and it could hand in output under the same id. To have the agent drop the part needs a way to tell the leader, which every move that is given up would then use.
- **Test:** `reproducers/mended/restore-during-a-move-back-hangs-an-episode-for-ever.sh`.
