# Taking results' bytes off the leader

## The problem

A model's load test of 4f9a60a0 showed that every result passed through the leader, which buffered each upload whole. With a slow S3, 50 mock agents took it to 2,160 MiB.
By arithmetic, 1,000 hosts of 32 cores would send it 1.6 GB/s. And a small verdict was three flushed files in a new folder, which was half of the leader's time.

## Routes

An agent or caller asks the leader for leave to write one object. It sends the object by a signed URL, or else to a follower, and then asks the leader whether it is there. If not, it sends it to the leader as before.
Downloads are the same: a client that names the routes that it can take gets the objects' locations in place of their bytes.

| option | verdict |
|---|---|
| redirect with 307 | No. The manual's `curl` has no `-L`, and a caller that cannot reach the bucket would have no way back. |
| credentials on each agent | No. Any host could then delete the farm. |
| a URL that comes with the launch | No. It would have to last as long as the episode, and a lost attempt could use it. |
| believe the bucket's 200 | No. `localhost:9000` may be another server on the agent's machine, and a follower's folder may not be mounted. So the leader looks, which costs one `HEAD`. That also settles a lost answer, and a 412. |
| signed URLs of our own for followers | No. They would expire by dates, which may differ between controllers. The follower asks the leader instead. |

- A store that is down must not turn every host to the controllers, or they would carry everything for 30 s after each outage. So a route is blamed only if the leader can reach the store meanwhile, and never for a 5xx.
- S3 needs a body's length, and an output is a tar stream. Up to 4 MiB are held in memory. A larger one is made twice, since a spool file would need the disk that may be full.
- S3 keeps an object as soon as it has that many bytes. So the last chunk waits until the file's digest has been checked.
- The leader cannot cut a signed write. So a failed cluster's ending lists the objects that count, or a lost host's output could appear after its verdict. A discarded cluster's results are deleted again for some minutes.
- Wrong guess: that the length could be signed too. `object_store` refuses that, and the first build signed nothing. All tests passed by the last route, but the one that counts bytes.
- A signed `PUT` lacks the encryption headers that the library adds to its own, so with those nothing is signed.

## The budget

A controller reads at most 64 bodies at once, in pieces of 10 MiB for S3 and 4 MiB for a folder. Each piece takes its room from 256 MiB before it is read, and gives it back when it is stored.
No writer waits for room while it holds some that only it can free, so there is no deadlock. Taking a whole upload's room at the start would let five slow callers stop everybody.
A sender that is silent for 15 s while there is no room is cut off, and tries again.

## One object for a small verdict

A batch's output of up to 64 KiB travels on the link with its record, compressed, and the leader stores status, record and output as one object. A host may have 512 KiB of these at the leader, and beyond that uploads them.
For such results the leader carries everything: the report and the record, which it must see, are a fifth of them anyway.

Packs of many verdicts were weighed, and not built. A cluster is read by its random id alone, so packs need an index from every id ever run to its pack. With 5,000 open batches a pack would also have to mix batches, and deleting one would rewrite them.
Hard links to one pack would solve both in a folder, but any backup would then copy the pack once for each link.

## Keeping less

93% of a passing kubeadm result is its recording, and 8.7 of the 9.6 KB that `echo done` leaves. `--keep-passes output` drops that, and `report` drops all files.
It is not the default, since the manual promises that any run replays. The agent decides, so the bytes never leave it. That is also why a spread cluster keeps all: one part cannot know that the others passed.

## Figures

Single runs with one real agent, on a model of S3 in memory. They are counts, so the crowded machine does not matter. Verdicts a second were not measured for this change by itself.

| | 4f9a60a0 | after | from |
|---|---|---|---|
| 30 results of 2.6 MB, stored and collected: bytes between the leader and its agent and caller | 157 MB | 0.16 MB | signed URLs |
| 150 uploads at once to a store that does not answer: the controller's peak | 1,641 MiB | 316 MiB | the budget |
| `echo done` in a folder | 3 files, 28 KiB | 1 file, 16 KiB | one object |
