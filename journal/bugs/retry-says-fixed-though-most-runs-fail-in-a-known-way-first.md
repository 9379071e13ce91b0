# `retry` said `fixed` though most runs failed in a known way first

**Found by** a model that tested the fixes to verdicts and findings. A muted failure ended just the runs that would have met the bug.

**Cause.** The rest were taken for a fair sample whenever there were enough of them.

**Fix.** If most runs fail in another way, and significantly more than with the old programs, there is no verdict.

**Test.** `reproducers/mended/retry-says-fixed-though-most-runs-fail-in-a-known-way-first.sh`, which the tester saw fail three times of three.

**What is left.** A known failure that takes the bug's place in half of the runs or fewer still gives `fixed`. The counts cannot tell it from one that a true fix has uncovered.
