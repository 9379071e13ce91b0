# A restore of a copy from within another exited with 0, and was refused

**Found by** a model, the tester of the operator's tools.

**How it showed.** The store went back to the middle of a restore. After the next one the controller said that it had gone back, until a second try.

**Cause.** The restore took over the halt's number, though that epoch had been served since.

**Fix.** A controller reports what it has seen in a halted store too, and a restore takes no number over that is known to have been used.

**Test.** `one_restore_mends_a_store_that_has_gone_back_to_within_another`.

**Cost and limits.** If no controller that knows has looked at the store before the restore, it still takes a second one.
