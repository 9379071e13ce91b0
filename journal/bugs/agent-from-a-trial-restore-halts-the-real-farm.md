# An agent that had joined a trial of a restore halted the real farm

**Found by** a model, by reading. Another then showed it with separate processes.

**How it showed.** An agent knew two controllers, of which one served a trial for a while. When that stopped, the agent dialled the real leader, which said that its store had gone back.

**Cause.** A trial has the farm's id and a later epoch, as [for a standby](standby-from-a-restore-drill-halts-the-real-farm.md).

**Fix.** A leader that has led since before that epoch began knows that it is of another store. If the farm has also accepted a batch since then, the copy is an old one. The leader turns only that agent away, says why, and stores the epoch for later leaders.

**Test.** `an_agent_from_a_copy_is_turned_away_only_if_a_leader_has_led_since_before_that_began`.

**Cost and limits.** If the leader changed, or no batch came, between the trial's restore and the agent's return, the farm is still halted, and `restore --as-it-is` goes on with nothing lost.
Giving agents the store's name would spare that too, and was rejected: a controller that is started on the old bucket of a farm that has moved looks just the same, and must not serve.

**What failed.** A model that tested this fix found that its first version, which asked for no batch, let a controller that was left on a moved farm's old store go on confirming work. One that has already accepted a batch since the move still does: it looks just like the real farm beside a trial.
