# A repeated deletion spoilt a restore

- **Found by:** The tester of the recent fixes of the store, a model. It was a regression of 6bd64b4d, [an attempt at late writes](late-write-outlives-its-deleted-batch.md). Its script was lost, so this account is from the code.
- **How it showed:** Results that an operator had put back from a backup were gone again some seconds later.
- **Cause:** For five minutes after a deletion, and again after each change of leader within them, whatever lay under the deleted name counted as a late write.
- **Fix, test and cost:** Those of [its twin](repeated-deletion-takes-a-later-copys-results.md).
