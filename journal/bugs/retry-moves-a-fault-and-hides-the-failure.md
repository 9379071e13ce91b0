# `retry` moved a fault to before a failure, and said `fixed`

**Found by** a model that tested recent changes to verdicts. A program that failed in every plain run was `fixed`, with "0 of 6". No release had this.

**Cause.** Since 8ae89c5 a trial forgets a failure that came after the next fault's moment. But it looked for that moment in the failed run, which
the failure had cut short. A repeating line always gave an earlier one, so the fault moved from 10.6 s to before the failure at 5.3 s, and hid it.

**Fix.** No cue is taken from a run that failed before the fault was due, going by its distance from the one before. The fault keeps that time, so the failure counts.

**Test.** `no_fault_comes_forward_to_hide_a_failure`.

**Cost.** If new programs reach the cue sooner, and also fail for want of the fault before it was due, that counts against them. This errs towards `still_fails`.
