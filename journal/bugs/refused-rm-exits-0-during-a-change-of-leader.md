# A refused `rm` exited 0 during a change of leader

**Found by** the tester of the fixes to moves and clients, a model.

**How it showed.** `rm` of a batch's ended cluster, or of an unknown id, exited 0 and removed nothing. So did `resume` of an ended cluster.

**Cause.** [The fix that made it repeat](rm-gives-up-when-its-controller-dies.md) took a refusal for the work of any earlier try, even one that reached no leader.

**Fix.** `rm` first waits for a leader. After a repeat it accepts a conflict only if the cluster was stopped, and `resume` only if it had not ended before.

**Test.** [Its script](../../reproducers/mended/refused-rm-exits-0-during-a-change-of-leader.sh), which showed the bug before the fix.

**Cost.** One more request for each id.

**What failed, or was rejected.** An unknown id still exits 0 if the leader is lost between the two requests. To read the cluster first would wait for its hosts, which may be why it is being removed.
