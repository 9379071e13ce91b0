# A repeated `resume` undid a later `pause`

**Found by** the tester of the fixes to moves and clients, a model.

**How it showed.** After a restart of the controller, a waiting `resume --until` ran a cluster that another caller had paused.

**Cause.** [The fix that made it outlast a restart](resume-until-gives-up-when-the-leader-restarts.md) sent the order again as a new one.

**Fix.** The commands and Python read the cluster before the first try and before each repeat. If it has run since and is paused, the call returns that state.

**Test.** [Its script](../../reproducers/mended/repeated-resume-undoes-a-later-pause.sh), which showed the bug before the fix.

**Cost.** One more request for each `resume`.

**What failed, or was rejected.** A pause can still fall between that look and the repeat, and a token without `read` cannot look. To close both, agents would have to remember the orders that they took. [That replaced this fix](waiting-resume-undoes-a-later-resume.md).
