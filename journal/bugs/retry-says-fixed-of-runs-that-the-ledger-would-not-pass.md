# `retry` says `fixed` of runs that the ledger would not pass

**Found by** a model that tested the fixes to verdicts and findings. A reboot had not happened, a cut of a port dropped nothing, or only one key of a disk fault was met.

**Cause.** A retry's faults are optional, and it goes by `idle_faults`, which lacks those three.

**Open.** No fix was built, for want of time. The record should list each need that was left unmet, waived or not, and a retry should compare those with the failure's.
Counting a disk fault as idle until all its keys are met was rejected on paper: a failure that met only one key would then ask nothing of the new runs.

**Test.** `reproducers/open/retry-says-fixed-of-runs-that-the-ledger-would-not-pass.sh`, which the tester saw fail three times of three.
