# An agent that had joined a trial of a restore halted the real farm

**Found by** a model, by reading. Another then showed it with separate processes.

**How it showed.** An agent knew two controllers, of which one served a trial for a while. When that stopped, the agent dialled the real leader, which said that its store had gone back.

**Cause.** A trial has the farm's id and a later epoch, as [for a standby](standby-from-a-restore-drill-halts-the-real-farm.md).

**Ruling.** The halt stays. Two histories have gone on from one backup, and only a person knows which is the farm. `restore --as-it-is` goes on with nothing lost, and the runbook gives a trial agents of its own.

**What failed.** A leader that had led since before the trial's epoch turned only that agent away. A model that tested this found that a controller that was left on a moved farm's old store then went on confirming work.
Asking that the farm had also accepted a batch since [only narrowed that](old-store-that-took-work-after-a-move-serves-on.md). A loss is worse than a halt, so the fix was undone, with its test. Giving agents the store's name has the same fault.
