# `retry` said `fixed` though most runs failed in a known way first

**Found by** a model that tested the fixes to verdicts and findings. A muted failure ended just the runs that would have met the bug.

**Cause.** The rest were taken for a fair sample whenever there were enough of them.

**Fix.** If most runs fail in another way, and significantly more than with the old programs, there is no verdict.

**Test.** `reproducers/mended/retry-says-fixed-though-most-runs-fail-in-a-known-way-first.sh`, which the tester saw fail three times of three.

**The same with half of the runs or fewer.** The first fix left that, since counts cannot tell a hidden bug from a known failure that a true fix has uncovered. But then neither may be called fixed.
Now the test is made a second time, with every run that another failure may have cut short counted as a failure on both sides, and the higher luck stands.
`evidence::a_known_failure_in_the_bugs_place_is_no_fix_but_one_beside_it_hides_none` shows it.

**Cost.** A true fix of a rare bug beside a common flaky failure takes more runs.
