# A backup that was run again hid a missing result

**Found by** a model, the tester of the operator's tools.

**How it showed.** A backup was cut short, the store lost a result, and a second try in the same place exited with 0. Its restore lacked that result.

**Cause.** The check looked at the place, with the first try's leftovers. A restore copies only what the second listed.

**Fix.** The check sees only what is listed.

**Test.** `what_an_earlier_try_has_left_hides_no_loss_from_a_backup`.

**Cost and limits.** One more listing of the backup. To list the leftovers too was rejected, since they may be results that were deleted on purpose.
