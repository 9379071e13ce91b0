# A deposed leader could overwrite a search's spare snapshot

**Found by** a reading of the code, by a model.

**How it showed.** In a unit test: a late write put an early state into `spare.sealed`, and a slow backup then had nothing to go on from.

**Cause.** All terms wrote the spare under one name.

**Fix.** Each term has its own, and the latest of them counts. The old name is still read.

**Test.** `a_deposed_leader_does_not_set_the_spare_back`.

**Cost.** One more object for each change of leader, until the batch goes.
