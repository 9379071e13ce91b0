# The object store as the only truth

**Decided, and not yet built.** A farm still runs on etcd or an embedded file. What exists is the seam, `controller/src/journal.rs`.

## The problem

Since [etcd was seen to forget](forgetful-etcd.md), every commit goes to a log in the object store first, and claims in that log fence leaders. That leaves etcd as a lease and a cache.
Yet the controller also trusts it, and reconciles the two by gaps, lineages, mounts and dates. A model's review put about 70 of 610 recorded bugs there, and it is a third of the farm's manual.

So the object store should be the only truth. SlateDB is a key-value store with one fenced writer on `object_store`, the library that we use. Should it replace our log?

## The trial

Commit cf7a3dbe has it, and the next reverts it. It runs SlateDB 0.18.0 and an 80-line model of our log (JSON entries, create-if-absent, group commit, a map in memory) through the same steps.
The model has no seals, lease or trimming, so it flatters our log a little. SlateDB 0.19.0 did not resolve, as its `slatedb-mirror` was not to be had; its documents were read at that version.

Release build, three cores of a crowded machine, a folder with `fsync` and SeaweedFS 4.18 on loopback, which does not flush. Values have 150 bytes. Ranges are of three runs, or five for the start.
SlateDB's `flush_interval` is 1 ms. At its default of 100 ms a commit took 101 ms.

| | log, folder | SlateDB, folder | log, S3 | SlateDB, S3 |
|---|---|---|---|---|
| one writer, p50, ms | 1.4 to 2.1 | 2.9 to 4.5 | 2.2 to 3.3 | 2.5 to 5.0 |
| 500 writers, thousand commits a second | 78 to 83 | 45 to 55 | 47 to 55 | 37 to 64 |
| their p99, ms | 11 to 14 | 23 to 25 | 21 to 25 | 20 to 30 |
| from nothing to the first commit, ms | 3 to 5 | 21 to 37 | 8 to 13 | 25 to 33 |
| requests for that | 3 | 51 to 68 | 3 | 33 to 48 |
| opening 1,000,000 keys, s | 0.6 to 0.7 | 0.01 to 0.04 | 0.8 to 1.2 | 0.04 to 0.07 |
| and reading them all, s | 0.7 to 0.8 | 1.7 to 2.4 | 0.9 to 1.3 | 2.3 to 3.7 |
| four racing writers, two runs: confirmed, lost | 492, 0 | 251, 0 | 985, 0 | 1,003, 0 |

Both are seven times or more past the 5,000 verdicts a second that we want, so speed decides nothing. These do:

| | our log | SlateDB |
|---|---|---|
| old formats | ours to keep | A release reads those of the three before it, about six months. Older data needs each release in turn, with full compactions. |
| a folder | serves | Collecting old manifests needs `If-Match`, which `object_store` lacks on a folder. Eight restarts left 34 and rising, with no error to the caller, against 3 on S3. Its switch for that makes safety rest on a bound on pauses. |
| deleting a range, as removing a batch does | one write | None (its issue 577). We would scan, and delete each key in one batch. |
| a lease | to build | None: whoever opens the store fences the writer. |
| idle | the lease's two PUTs a second | no PUT and three GETs a second, and then the lease's too |
| a full store | The commit and the next opening fail at once, with the cause. | Both still waited after 10 s, and went on once there was room. Retries can be bounded. |
| a store rolled back under a running writer | **The writer goes on confirming.** The next opening finds the hole. | **The same.** |
| build | nothing new | 38 more crates, and 7.3 MB on our stripped 44.6. The trial built in 4.8 CPU minutes from `object_store` up. |
| versions | | It fits: `object_store` 0.14.3 as ours, and Rust 1.95. |

A temporary farm runs one tiny episode in 73 to 127 ms. It needs no log under either choice, so start-up is no argument.

## The choice: our own log

We promise that a store opens in every later release, and SlateDB's window of six months cannot keep that. We would have to carry old copies of it, or write a format of our own beside it, which is the log.
And it would replace only the easy part. The lease, the identity, the witnesses, restoring and the import are ours either way, and the leader keeps its state in memory, so it has no use for an LSM tree.

Weigh it again if the state outgrows a leader's memory. Packing leaves about 10,000 keys for ten million verdicts, so that is far off.

Wrong guesses: that it would need another `object_store`, that it would be much slower, and that either would notice a rollback. Two of its mended bugs are rules below:
a fence that was collected let a paused writer confirm lost writes (its issues 352 and 1622), and a fence could land on a number that had been trimmed (its pull request 1682).

## The design to build

None of this has run. The object store must give an atomic create-if-absent, reads and listings that show every confirmed write, and a flush before it confirms.

**Objects.** `state/farm` has the format and the farm's id, and is made last when a farm is created or imported. `state/<epoch>/` has numbered entries and snapshots, sealed as today.

**Commits.** An entry is a claim, a renewal or a group of changes, and has its term's nonce and the number of the last entry with changes.
- A term begins with a claim on the next number, which stands only if a listing then shows it last. Claims are never deleted.
- A writer that finds its number taken reads the entry. If the nonce is its own, only the answer was lost.
- Beside each write it checks that its last entry is still there, and confirms only after both. That closes the hole that the trial showed.
- The leader applies confirmed entries to a map, which serves `read`. A snapshot of a million keys took 1 to 2 s, so it is made from a copy, off the path of commits.

**The lease.** A leader that has written nothing for 0.5 s writes a renewal. It answers for 3.5 s from when it began its last confirmed write, on `CLOCK_BOOTTIME`. A follower that sees no new entry for 4 s claims.
Nothing links to a renewal, so old ones are deleted with no snapshot, and a follower lists before it believes a silence. That is 172,800 PUTs a day. A lone controller on a folder holds a file lock instead.
To replace a leader that is cut off but still renews, a follower must win a number from it and then wait out its lease. Against a busy one that may take many tries, so measure it first.

**Witnesses.** With no second copy, only others' memory shows a rollback. Each controller's note and each agent keep the farm, the epoch, and the nonce and number of the latest entry that they have heard of.
A snapshot lists its epoch's terms, so the leader can tell whether that entry is in its history. If not, or if the store is missing or another farm's, it serves nothing and says which.
**This is weaker than today:** a bucket that goes back while nobody who knew better is there goes unnoticed until one of them returns.

**Backup and restore.** `backup` holds off the sweeper, copies one snapshot and the objects that it names, and writes a list of them last. `restore` claims the old epoch if it is there, waits a lease, checks and copies
the objects, and then creates a later epoch from the snapshot. A witness accepts any later epoch. The bucket may be lost with its numbers, so an epoch is the greater of the date and the last plus one,
and its terms begin above any in the objects' names. Objects that no key names are deleted one retention after a restore, which replaces the mark.

**The import,** of formats 1 to 4, when today's flags name a store and there is no `state/farm`. Each step can be repeated after a crash.
1. Probe the object store and its room. Until that passes, an earlier release can go on.
2. Take the lead as today, with format 5 in the head, which every earlier release refuses. Open the old log, so that etcd has all that it lacked. Two histories are refused as today.
3. End the old log with an entry of a later version. Otherwise 4f9a60a0, on an empty etcd, would rebuild the farm from it and lead beside us.
4. Write the first snapshot, read it back and compare, and create `state/farm` with the mark's id. From then on etcd can go.

**What goes.** The `Writer` and its limits, the election on the head, compaction and making room in etcd, `preview.rs` with `change_unled`, the old log's appending, watching and trimming,
most of `mark.rs`, and the manual's "Two histories" and "A late mount". The review hoped for `recovery.rs` and `upgrade.rs` too, but step 2 needs both to know which history a format 4 farm is in.
They move into the import and stay, so expect less than its 1,500 lines. A full store stops renewals too, so the folder's reserve stays, and so does a farm that can only be read.

**The order of work.**
1. The seam. Done.
2. A `Backend` on the new log, and one in memory for temporary farms, under a seeded simulation of pauses, lost answers, late writes, trimming and rollbacks.
3. The lease and the election, which replace `term::stand`.
4. Witnesses, which change the agents' link.
5. The import, tested on stores that each release has really written.
6. `backup` and `restore`.
7. The outside check, with faults of the object store as harsh as etcd's. Only then the switch, the deletions and the manual, together.

## The seam

A leader has a `Journal` over a `Backend` with `append`, `durable`, `read` and `still_leads`. Three were planned, but a paused leader must not answer from memory even when it has nothing to commit.
`Term`'s `store_id` and `read`'s hint of sizes serve only etcd, and go with it. `identity` and `candidate.rs` still use the `Store` itself, before there is a term.

The review named three pieces as serving only unreleased builds. 3e5d2b2, 596ea74 and 82a61bc kept no log and no last mark.

| piece | at 4f9a60a0 | so |
|---|---|---|
| `last-mark` | never written; the name lived from a2fa934c to 9ce9e878 | deleted |
| foreign keys in snapshots | never written | deleted |
| a log's object with no `gaps` | every entry is one | kept |
