# A retry cut off a true fix of a failure that came early

**Found by** a tester, a model.

**How it showed.** The failure came after 1 s of an 18 s run. Most runs of the fix were cut off at 15 s, and the retry
had no verdict.

**Cause.** Only failed runs had set the patience, and only a search's branches were made again when it grew.

**Fix.** A retry's run that is cut off waits. It is made again once the patience has doubled, and has no verdict once no
other run is left.
The file's own branches begin only once a trial has shown how long a run takes.

**Test.** `a_retrys_runs_that_were_only_slow_are_made_again`.
