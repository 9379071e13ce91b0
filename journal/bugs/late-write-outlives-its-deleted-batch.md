# A late write outlived its deleted batch

**Found by** the tester of the farm's record, a model, on 82a61bc.

- **It showed** when S3 applied a write after the controller had given it up, and the batch had been deleted meanwhile. At 8a62553f, a round of that tester's load with three such faults left
  205 objects of results and 8 of batches. That they came from those faults is inferred: each was not traced. The soak showed it in a folder too, when a leader woke from a pause of 11 s.
- **Cause:** A deletion was made once. Only the daily sweep looks for strays, and it spares what is younger than `--retention`, since that may belong to a later copy of the store.
  [No answer comes of them](late-ending-brings-a-cluster-back.md), so they cost only room.
- **Fix:** The last 2,000 folders that were deleted, of clusters and of batches, are deleted again after 10, 30, 90 and 330 s. Their names are never used twice. The list is the value of the key `swept`, and a new leader begins its times again.
- **Test:** `what_lands_after_its_deletion_is_deleted_again_by_any_leader_and_nothing_else_is`. The script that it replaces passed too.
- **Cost:** Up to four more listings in S3 for each deleted folder, and a value of about 40 KB at most, which is written with a batch's deletion and otherwise at most once a second. Earlier builds never read it. Not measured.
- **Limits:** What lands later, or after 2,000 more deletions, waits for the daily sweep, as the manual says. So may a cluster's, if its leader dies within a second of deleting it.
- **Rejected:** Repeating only where a write is in doubt, which the deleter cannot know of another leader's. A key for each deletion, which the independent check would count as a leak for minutes.
