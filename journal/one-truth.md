# The object store as the only truth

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

Wrong guesses: that it would need another `object_store`, that it would be much slower, and that either would notice a rollback. Two of its mended bugs shaped the rule below:
a fence that was collected let a paused writer confirm lost writes (its issues 352 and 1622), and a fence could land on a number that had been trimmed (its pull request 1682).

## The log

`crates/farm/state` has it, over four requests: create-if-absent, get, list and delete. A term begins by claiming the next number. The danger is trimming: a number that a snapshot has replaced is free again,
so a paused leader can create it, and a paused follower can read that.

| way to close that | verdict |
|---|---|
| Never delete a claim, as format 4 did and as was first planned. | An object for each term for ever, which [uses up a full disk's inodes](bugs/changes-of-leader-spend-the-reserve-of-inodes.md). It shows no rollback. |
| After each write, see that the entry before is still there. | It needs deletions in order, and a late copy of the leader's own write brings that entry back. |
| **After each write or read, list, and see that the newest snapshot lies on the same history.** | Chosen. A snapshot's name has its last entry's number and nonce, and sorts after all entries, so one listing shows it, the entry before and any later claim. |

The one rule also stops a leader whose store is emptied, swapped or set back, and lets a restore fence it with nothing but a snapshot. So epochs need no folders, and there is no `state/farm`: the first snapshot is the farm's creation.
It costs a second round trip for each commit.

**The lease.** A leader writes an entry at least every 0.5 s, and answers for 3.5 s from the start of the last one. A claim is safe at any time, and only decides how long its maker must wait before it answers.
So a lone controller writes nothing while idle: it lists, and whoever replaces it waits a whole lease. The holder of the same file lock waits for nothing, unless the last term was itself still waiting.
A slow write ends no term, but 4 s without a listing does, or a leader that is cut off from the store would keep its agents from its successor. A plain time limit on writes was rejected by reasoning: uploads that slow a link would end the term, and begin again.

**The simulation** runs three controllers in virtual time, with kills, pauses at any await, claims on living leaders, slow and failed requests, lost answers, requests repeated up to 30 s late, and listings that miss what changes under them.
Seed 359 found that the rest between snapshots, ten times what the last one took, let the log grow for minutes after a pause. It now goes by size, and 1,500 seeds pass.
Six guards were then taken out, one at a time. The simulation caught the three on leases, and fixed cases the two halves of the listing's rule. Nothing caught a restart that skips an unfinished wait, which now has a case too.

## Witnesses

Each controller and agent keeps the last position with changes that it has heard of. An agent's doubt is committed to the log as a halt, or the next controller would serve until that agent had found it too.
The commit also proves that the doubter is not merely ahead of a deposed leader. An agent's memory is tied to its `--server` and token, so that moving it to another farm needs no step.
**This is weaker than etcd beside the log:** a store that goes back while nobody who knew better is there is served until one of them returns, and notes are a second behind.
It is also less forgiving: nothing catches up by itself, as there is no second copy.

**The first start after the upgrade has no note.** With etcd or `--objects`, the other store shows that something is missing. With all in one bare folder, nothing inside can. A command that formats a store was ruled out, as a first start must need no step.
So no farm is begun beneath a mount that `fstab` or a mount unit names and that is not there. For a mount that is in neither, the controller begins a farm and may confirm work. When the real one turns up it names both and serves neither, so the work is hidden and not denied. The two cannot be merged.

## Backups

`backup` reads the state, copies the objects, and reads the state again. What was removed meanwhile is marked so in the first. Erasing it left its copied objects with no key, as the outside check found. Holding off the sweeper, as planned, would have needed a lease and a leader's help.
`restore` writes an empty, halted epoch, waits a lease, copies, and writes the real one, so a restore that is killed leaves nothing that could be served. The list of objects is one object, held in memory: about 150 bytes each.

## The import

It only reads etcd and the old log, and writes two fences. The plan was to open them as format 4 did, which would have kept its writer, `recovery.rs` and `upgrade.rs`.
Where those mended two histories by themselves if one was idle, the import refuses and says how to choose. Those states last only until a leader of 4f9a60a0 has seen them. It no longer compacts a full etcd either.

A single controller has always worked on an S3 server that ignores `If-None-Match`, and has to go on working. Such a store is tied to the `--data` folder of its first controller, whose lock does the fencing.

## What the outside check found

Another model rewrote `checks/` for this design, and it found these.

- For up to half a second before a leader noticed another store, it answered from it, with 404 for a confirmed result. Commits were guarded, and absences were not. Now a check of the log comes before any such answer.
- Its rule on leaks then found three keys or objects that were left behind, among them [a late write](bugs/late-write-outlives-its-deleted-batch.md).
- A leader whose bucket was swapped left its last entry in the other farm's log, where that looked like a hole. An entry's name now has its farm. A snapshot that is being written just then can still land there, and [is deleted by the next reader](bugs/snapshot-in-a-swapped-bucket-stops-its-farm.md).
- A leader that reached only the store was never replaced if connections to it hung. The probe took a second, by when the number to claim was taken. The project's own test had them refused at once.

## Figures

One run each, of the tests' optimized build on three cores of a crowded machine. S3 is SeaweedFS on those cores, which does not flush.

| | folder | S3 |
|---|---|---|
| a commit of one writer, p50 | 2.2 ms | 4.6 ms |
| 500 writers with no leader above the log, at two commits a verdict, for 20 s with snapshots | 19,000 verdicts a second | 17,000 |
| their commits, p50 and p99 | 11 and 38 ms | 13 and 36 ms |
| opening its 200,000 keys just after, which a follower is spared | 0.3 s | 3.6 s |
| a killed leader, by `takeover.py` with 990,000 verdicts, four times | 3.97 to 4.23 s | |

A temporary farm ran one tiny episode in 88 ms, against 96 ms for a build from just before, as medians of 30 turns. That is within the noise.
On a SeaweedFS that had just started, a first term took 7 to 22 s to begin. The probe of racing writes is the likely cause, so a follower now probes at once, and not as it takes over.
A live farm of 4f9a60a0 was upgraded by hand too. The new controller followed its leader, and imported when that was paused. The old one exited on waking, and could not lead on an empty or a restored etcd.

## Tests that went, and what is as strict

| it showed | now |
|---|---|
| `term`: a deposed leader writes nothing; writes land in order and share commits; the lease counts a suspend | `state`: the simulation, `a_leader_that_wakes_after…`, `writes_share_an_entry…`, and both tests of `lease.rs` |
| `term::log`: a store may go back between or under terms; a forgotten successor; a lapsed lease; lost, emptied and copied-over entries | the same, and `a_leader_whose_store_is_emptied_or_set_back…`, `another_history…`, `a_lost_or_altered_object…` |
| `term::log`, `later_copies`: gaps, two histories, undone upgrades, an empty etcd joining its log | `farm_import`: `an_etcd_that_has_gone_back…`, `so_is_an_empty_one`, `a_log_that_is_damaged_or_of_another_history…`, `what_an_earlier_release_has_done…`, `an_empty_etcd_gets_no_log…`. Cases that were mended by themselves are now refused. |
| `farm_forgetting`: three ways for etcd to forget, after which nothing confirmed is undone | The same assertions, after the object store is emptied or set back, refused, and put back. |
| `embedded`: only the file at the path is the store | `nothing_is_stored_in_an_empty_folder…`, `farm_identity`, `work_that_an_unplanned_mount_hides…` |
| The mark: a new or older store takes no result for a stray (five tests) | `what_a_restored_state_does_not_name_stays_for_one_retention`, `a_restore_deletes_no_result…`. **Weaker on purpose:** they stayed for ever, which was a bug. |
| The mark: an old copy, or a folder of an earlier release, beneath a mount (four tests); an empty bucket | `the_store_goes_back…`, `nothing_is_imported_into_a_bare_mount_point_or_an_old_copy`, `…in_an_emptied_bucket…` |
| Results that are put back by hand stay | `results_that_land_after_their_deletion_go…unless_a_restore_names_them`, and the end of `a_restore_changes_nothing…` |
| A backup by the manual's steps; a boot on an older `store.redb` | The same assertions with the commands: `a_backup_brings_a_farm_back…`, `an_older_backup_changes_no_result…` |
| A full etcd says so, shows what has ended, and deletes | `a_full_etcd_says_so_and_is_imported…`, `full-store-hangs-collect-of-a-running-batch.sh` at a bucket's quota, and `deleting_a_batch_frees_a_full_disk` |
| A member of etcd dies under load; etcd stalls under `exec` | S3 is paused until nobody leads; S3 stalls for the same 8 s. |
| No try is stored, by etcd's keys | No object of the log has that key. |
| A later build's mark is refused | `an_object_that_is_changed_cut_renamed_or_too_new_is_refused` |
| etcd's limits on a commit, its compaction, retentions by etcd, which writes count as work | Nothing: those rules are gone. |

## Timings of the log

About every 10 s a snapshot replaces the entries, and is stored twice.
A controller that sees no new entry for 4 s takes the next number, so that no earlier leader can, and leads. One that must replace a living leader, and loses that number to it, leaves an object that stops it. The others then hold back for 12 s.
A request for the log that has no answer within a second is sent again. A leader sends a deletion only within 3.5 s of a listing that showed no rival.
