# A late write outlives its deleted batch

**Found by** the tester of the farm's record, a model, on 82a61bc.

- **It shows** when S3 applies a write after the controller has given it up, and the batch has been deleted meanwhile. At 8a62553f, a round of that tester's load with three such faults left
  205 objects of results and 8 of batches. That they came from those faults is inferred: each was not traced. The soak showed it in a folder too, when a leader woke from a pause of 11 s.
- **Cause:** A deletion is made once. Only the daily sweep looks for strays, and it spares what is younger than `--retention`, since that may belong to a later copy of the store.
  [No answer comes of them](late-ending-brings-a-cluster-back.md), so they cost only room.
- **Attempt that failed:** 6bd64b4d deleted the last 2,000 deleted folders again after 10, 30, 90 and 330 s, under the next leader too. That took [results of another copy of the store](repeated-deletion-takes-a-later-copys-results.md)
  and [those of a restore](repeated-deletion-spoils-a-restore.md), and its list grew etcd to 9.5 MB against 0.9 MB. It was undone, since this bug loses nothing.
- **Why there was no narrower form:** A late write and a restored object have the same name and bytes, and a deleter cannot know of another leader's writes in doubt. Only the wait of `--retention` gives a person time to put back the store that names them.
- **Test:** `reproducers/mended/late-write-outlives-its-deleted-batch.sh`.

**Mended** once the object store was [the only truth](../one-truth.md). No other copy of the store can name a deleted folder, and a restore stops the leader and replaces the list before it copies. So the failed attempt is now sound:
the state lists deleted folders, and any leader deletes them again after about 10 s, one minute and ten. That covers every discarded cluster, and the last thousand verdicts or more of a batch that ended within the hour. The daily sweep takes any other.
A first form kept the list in memory for up to 5 s, and the outside check caught a leader that stopped in those.
A sweep of all objects with no least age was not tried: it lists millions, and one missed name would lose a result.
