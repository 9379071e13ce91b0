# A second restore of one backup reused the first one's numbers

**Found by** the second tester of the operator's tools, a model.

**How it showed.** The log came late after the second restore. A batch that was confirmed meanwhile vanished, with no word of two histories.

**Cause.** Both beginnings left out the same 2^36 numbers, so the first one's commits were not in the second one's gap.

**Fix.** A log begins again at the date in microseconds, so all earlier beginnings lie in its gap.

**Test.** `one_backup_that_goes_on_twice_without_its_log_makes_two_histories`. These tests' `restore` tries again when a last commit lands in between, now at most ten times. A tester, a model, found them as strict as before.

**Cost.** Terms get large numbers after such a restore. A controller whose date is before the earlier restore's can still miss that history.
