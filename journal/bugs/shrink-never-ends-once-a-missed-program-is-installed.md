# `shrink` never ended once a missed program had been installed

- **Found by:** The tester of [the new rule for void runs](../void-runs.md), a model. No release had it.
- **How it showed:** Each of its runs was void, for a file that the recording hid from a listing.
- **Cause:** Such a miss counted as the host's own. That was chosen as the safe answer, and the hang was not foreseen.
- **Fix:** It counts as hidden by the recording, which a run that follows a judged run is not void for.
- **Test:** [its reproducer](../../reproducers/mended/shrink-never-ends-once-a-missed-program-is-installed.sh).
