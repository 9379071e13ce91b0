# When etcd forgets

**Replaced** by [the object store as the only truth](one-truth.md). A farm no longer has etcd.

## The problem

The [outside check](independent-check.md) restarted one of three etcd members on an empty disk. It voted for a member that was behind, etcd went
back 263 entries, and two accepted batches gave 404. Raft assumes that disks keep what they were given, and we cannot change etcd. The first answer was a line in the manual.

It came once in 18 tries, so we first made it certain (`farm_forgetting.rs`): stop one member, commit on the other two, stop both, and start one of them on an
empty or old disk beside the first. At 82a61bc all three cases of that test failed with `no batch has the id`.

How far etcd goes back has no bound. It is however long the winner was away, and may be to nothing.

## Options

Only the last was built. The others were argued.

| option | why not |
|---|---|
| Confirm only when every member has a commit. | One member that is down stops the farm, which is what three were for. |
| Keep a mark in the object store, and refuse a store that is behind it. | It costs the same write for each commit, and gives no old answer, but the batches are still gone. |
| The leader writes its memory back. | The leader may die in the same outage. |
| Copy each commit to the object store after etcd has it. | A leader that dies between the two leaves a gap, so each takeover needs a whole snapshot. And etcd can give out one commit number twice. |
| Keep the state only in the object store, and use etcd for elections. | A late mount would look like an empty farm, and every stored farm would need a migration. |
| **Write each change to a numbered log in the object store first, and then to etcd.** | |

With the log first, every state that etcd ever had is a beginning of one history, and the head says which. So a repair is a replay, and a crash in the
middle of one needs nothing more. No revision or term of etcd's is looked at, so it does not matter that those are used again.

## What else a forgetful store breaks

- **Fencing.** etcd can go back to exactly a deposed leader's head, and then its compare-and-swap works again. So an entry is created only if its number is free, and a term begins by taking the
  next number. That claim is never deleted, or a leader that slept through a trimming would find its number free.
- **The lease.** The same leader could answer from its memory with no write. After a lapse it looks for a later claim before it renews. A new leader that finds a
  claim that etcd does not know of waits one lease.
- **Reads.** A leader reads verdicts from etcd, and would have called the forgotten ones lost. Each read now fetches the head in the same transaction.
- **Terms' numbers** are in objects' names. A term's number is now that of its claim.

A snapshot is read from etcd while commits go on. Writes are blind, so replaying the entries after it makes it exact.

## The price

A farm on etcd confirms nothing while its object store is down, where before it could still pause a cluster or list its hosts. It needs conditional
writes from S3. A restored backup is rolled forward, unless `log/` is deleted. Two farms can no longer share one place for objects unless their etcd prefixes differ.

Release builds on one etcd member, with objects in a folder. The load average was 50 to 85 on 32 vCPUs, so these are rough.

| | 82a61bc | ab37729 |
|---|---|---|
| takeover at 1,980,000 verdicts (`benches/takeover.py`), s | 4.13 to 4.17 | 4.08 to 4.17 |
| committing those verdicts, s | 201 | 235 |
| `run --detach`, three medians of 60, ms | 9.8, 11.3, 11.8 | 12.0, 32.7, 11.8 |
| episodes of `true` a second, on 4 cores | 325, 287, 146 | 209, 204, 218 |

S3 adds one put to each confirmation, which was not timed.

Four runs of `checks/record.py --etcd-disks` lost nothing. In one of them etcd went back by itself, and the leader restored it. One run failed for
[another reason](kept-trunks.md#a-late-members-double). In another, a leader that lasted the whole round held 108 MiB when idle, which is over the allowance. We did not find why:
the same seed again gave 43, and 37 at 82a61bc, and 3,000 more episodes added 0.4 MB against 0.3.

The embedded store has no log. Testers then broke this design with a log that is [late](bugs/old-etcd-before-late-mount-splits-the-log.md), [damaged](bugs/failed-catch-up-empties-etcd.md),
[stale](bugs/second-upgrade-restores-a-stale-log.md) or [on a full disk](bugs/full-object-disk-stops-every-controller.md).
