# The replay of a sweep that passed exited with 1

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** `replay out` said that a sweep was no pass, if any one branch had missed a drawn fault.

**Cause.** Each replayed branch is an episode of its own, so it was judged as a sweep of one.

**Fix.** A verdict notes that it is a replay's, in a field that older ones lack. Those are grouped by the sweep in their names.

**Test.** `conclusions::the_replay_of_a_sweep_exits_as_the_sweep_did`. No tester has tried to break the fix.

**Cost.** Sweeps of separate runs that have one name are judged as one, if they are replayed together.

**What failed, or was rejected.** Leaving the test of reach out of replays was rejected: the replay of a sweep that was no pass would exit with 0.
