# A search that waited for a run's output could block every submission

**Found by** a model that read the code.

**Cause.** A job that follows a kept run took the lock that keeps uploads from being deleted, and then waited, with no bound, for the run to be handed in. The lock
is fair, so once the sweeper asked for it, every submission and `start` queued behind. On a full disk the hand-in may itself wait for the sweeper.

**Fix.** It waits first, and takes the lock only to store the recording. A trunk's recording is taken under the same lock, but that wait has a time-out.

**Test.** `waiting_for_a_runs_output_holds_up_no_sweep_or_submission` shows that the lock was held. The whole hang was not staged on a farm.

**Cost.** None.
