# `retry` says `fixed` of runs that the ledger would not pass

**Found by** a model that tested the fixes to verdicts and findings. A reboot had not happened, a cut of a port dropped nothing, or only one key of a disk fault was met.

**Cause.** A retry's faults are optional, and it goes by `idle_faults`, which lacks those three.

**Fix.** A record lists each need of the ledger that was unmet at the verdict, waived or not, in `unmet_needs`. A run has missed a fault if it lacks a need that the failure met.
A failure of an earlier release has no such list, so the first run that fails like it gives one. Runs that end before that are judged as they were.

**Rejected on paper.** Counting a disk fault as idle until all its keys are met: a failure that met only one key would then ask nothing of the new runs.

**Test.** `findings::a_fault_that_does_less_than_it_did_shows_no_fix`, which also confirms two true fixes, one of them on two hosts.

**Cost.** A part keeps the entries of planned faults that fell short. Not measured.
