# A drawn kill made a driver's `shutdown` fail a sound sweep

**Found by** a model that tested the fixes to verdicts and findings. The branch was `incomplete`. The ledger brought this, and no release had it.

**Cause.** A `shutdown` of a member that is off was always owed, unlike a `kill`.

**Fix.** If a draw has the member off, a guest's or a caller's `shutdown` is asked in vain, and waived.

**Test.** `reproducers/mended/drawn-kill-makes-a-drivers-shutdown-fail-the-sweep.sh`, which the tester saw fail three times of three.
