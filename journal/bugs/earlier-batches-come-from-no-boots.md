# An earlier release's batches came from 0 boots

**Found by** the tester of the new store, a model, on e4bbbaf0.

- **It showed** in the summary of `collect` after an upgrade: 1,100 passes "from 0 boots", and 400 "from 345" for a batch that ran on both releases.
- **Cause:** Earlier reports have no `boot`.
- **Fix:** The summary gives no count if a pass, failure or timeout lacks one.
- **Test:** `boots_that_an_earlier_release_did_not_note_are_not_counted`.
