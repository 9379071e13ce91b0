# `retry` counted untried runs as passed

**Found by** a model that tested the fixes to verdicts and findings. It said `fixed` though the driver's reboot had not happened in any run.

**Cause.** It looked only for misses of its plan's own faults.

**Fix.** An untried run is a miss.

**Test.** `reproducers/mended/retry-counts-untried-runs-as-passed.sh`, which the tester saw fail three times of three.
