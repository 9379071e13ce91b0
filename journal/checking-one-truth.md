# Checking a farm whose only state is its object store

[The outside check](independent-check.md) struck etcd and never the object store. Once [that became the only truth](one-truth.md), it had to be struck as hard. A model that wrote none of the log, the lease or the commands rewrote the check from the manual.
The same model did write [the routes of results](result-routes.md), so the two rules about URLs are not independent.

## What went with etcd, and what replaces it

Every rule about verdicts, clusters, removals and leaks still judges the whole record, through all of these.

| with etcd | now |
|---|---|
| a member is paused or cut off | So is the whole bucket, which has no majority to go on with. One controller or agent is cut from the store alone; on a folder it sees a bare mount point. |
| a member is killed | The store is down, slow or full, fails requests, and loses or tears answers. Writes and deletions land 6 s late, which is longer than a lease. |
| a member is on an old or empty disk, and may answer for 5 s | An old copy, an empty store or another farm's answers every request until each controller has refused it by name. No read may say 404 or 410 meanwhile, and no write be confirmed. |
| all of etcd is emptied under load, and nothing may be lost | The controllers are paused, the store is backed up, emptied and restored, and they wake. Nothing may be lost. |
| all of etcd goes back to a backup under load, and nothing may be lost | The same for the old copy above, and for `restore --as-it-is`. A true restore of an older backup undoes work by design, so it comes last: what was read before the backup is back, the queue ends with one verdict each, and later work is unknown. |
| no key is left in etcd | No key is left in the log, which must also be trimmed to 40 objects. **Two exceptions are new,** for what the manual now says is kept. A `deleted/` key may stay until its own date, at most ten minutes ahead. Up to 4,096 stored trunks may stay, but no snapshot without its key. |
| no attempt is lost to the object store | The same, except during a fault of the store and for 2 s after it. |
| two controllers, whose notes no fault touched | Three, with notes on the disks that go back or are emptied. All wake at once after 5 s. The leader is killed, cut off and cut from the store, and another must lead within 30 s. |
| one controller on the embedded store | One with only `--data`, under all the folder's faults. |

Batches without probes no longer keep warp logs, which no rule read, so that small outputs travel both ways.

## How the store is made to fail

| option | verdict |
|---|---|
| SeaweedFS behind a proxy | It takes 10 to 20 s to start, and a rollback needs a second one. A separate load script runs on it. |
| a model of S3 in memory | Chosen. It swaps its contents at once, and sees how each request was signed. |
| FUSE, or `fsfreeze`, for a folder | Both need root. |
| `strace --inject` on the controllers | Chosen. A failed second flush is a lost answer, and a delayed rename a late write. |

## What it found

| broken | cause |
|---|---|
| A confirmed verdict's output got 404, and `collect` called it lost. | For up to 0.5 s a leader read from a store that had been swapped, before its next renewal noticed. |
| A leader that was cut off, but still reached the folder, was not replaced in 30 s. | It went on renewing. |
| A deleted batch's objects stayed after a restore, in two of five runs on S3. | First guess: late writes, whose list was only in memory. It came again once that was mended. By reading, a backup drops the keys of a batch that is removed but not yet swept, and copies its objects. |
| Each restore, and a leader that had been alone, left a key for good. | Nothing deleted them. |
| An idle controller on a folder kept 109 threads. | Its polling woke each spare thread in turn, so none was idle for long enough to end. |
| `retry` exited with 3 for a fixed bug, with no fault at all. | The stream of verdicts ended before the batch's end was committed, and reads no longer waited for that. |

## Its cost, and what else ran

On three cores and a debug build, the short form takes 146 s for one controller, 196 s on S3, and about 280 s for S3 and a folder together. With eight cores for each, the three farms run side by side, where the two used to take turns.
The old check was not timed beside it. No run has lasted long enough to see the `deleted/` keys go.

A run on S3 with another seed, long faults and a batch of 2,100 passed. So did the separate load script, by other models, on SeaweedFS and on a folder, but for `retry`'s bug above, which `shrink` had too, and for an agent's new lock file, which it takes for a leak.
