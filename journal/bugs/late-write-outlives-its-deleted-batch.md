# A late write outlives its deleted batch

**Found by** the tester of the farm's record, a model, on 82a61bc. It is open.

- **It shows** when S3 applies a write after the controller has given it up, and the batch has been deleted meanwhile. At 8a62553f, a round of that tester's load with three such faults left
  205 objects of results and 8 of batches. That they came from those faults is inferred: each was not traced.
- **Cause:** A deletion is made once. Only the daily sweep looks for strays, and it spares what is younger than `--retention`, since that may belong to a later copy of the store.
  [No answer comes of them](late-ending-brings-a-cluster-back.md), so they cost only room.
- **Left to try:** Remember what was deleted while a write of it was in doubt, and delete that again for some minutes.
- **Test:** `reproducers/open/late-write-outlives-its-deleted-batch.sh`.
