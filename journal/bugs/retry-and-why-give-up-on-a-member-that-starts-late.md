# `retry` and `why` gave up on a member that starts late

**Found by** a model that tested the fixes to verdicts and findings. Both exited with 3. The ledger brought this, and no release had it.

**Cause.** Their own runs lack faults, and so ended before that member's `start`. The ledger called that a check that could not be made.

**Fix.** It is a verdict that came early, which `why` excuses. A retry excuses it in a run that only serves to aim a fault. A search still counts it as incomplete.

**Test.** `reproducers/mended/retry-and-why-give-up-on-a-member-that-starts-late.sh`, which the tester saw fail three times of three.
