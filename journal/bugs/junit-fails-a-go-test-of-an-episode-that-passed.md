# JUnit failed a Go test of an episode that passed

**Found by** a model that tested the fixes to verdicts and findings. A `signal`, a `relaunch` or the driver's end had cut it short. No release had this.

**Cause.** An unfinished test was skipped only if its member had no exit code, or that of a kill.

**Fix.** In a clean episode every unfinished test is skipped.

**Test.** `reproducers/mended/junit-fails-a-go-test-of-an-episode-that-passed.sh`, which the tester saw fail three times of three.
