# A late write outlived a deletion that was cut short

- **Found by:** The outside record on S3, as a breach of `no_leak`, at 88420a6a and again at 930d0317. Both times the machine was crowded.
- **How it showed:** Two endings of 13 KB stayed in the bucket after their batch was deleted. No verdict was lost, and the daily sweep would have deleted them. Each time the store had held the writes for 6 s, and the leader was then cut off.
- **Cause:** A leader deleted a batch's results and its chunks of verdicts, and only then stored the list of deletions to repeat. If it was cut off between the two, the next leader had no chunk to say which clusters the batch had had. The late writes then landed, and nothing deleted them again.
- **Wrong guess:** That `delete_discarded` spares an inherited attempt. But `Searches::adopt` gives every such attempt a key under its batch.
- **Fix:** The list is stored before the chunks are deleted.
- **Test:** `a_late_write_is_deleted_again_wherever_its_batchs_deletion_was_cut_short`, which failed before the fix when the leader was cut off after two writes.
- **Cost:** The deletion of a batch that ended in the last hour waits for one more commit.
