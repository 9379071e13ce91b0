# A replay could start from another team's checkpoint

**Found by** a model that read the change which brought checkpoints.

**Cause.** A checkpoint's key came from the run's id alone, and a recording names that id. A team that had another's folder of results could restore its checkpoints.
With an edited recording it could have them discarded as unfit. It had to know the whole episode, so it learned nothing new.

**Fix.** The key is the team's own, as that of every other snapshot is.

**Test.** `a_replay_starts_from_no_checkpoint_of_another_team`.
