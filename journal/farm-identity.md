# Telling a new farm from a missing store

This was not enough, and a first start now [takes a flag](beginning-a-farm.md).

## The problem

A controller that found nothing began a farm. On a mount point whose disk was late, it [confirmed work that the mount then hid](bugs/batch-on-a-bare-mount-point-is-lost.md).
Nothing inside an empty folder can say whether it is new. A first start should still need no step of its own.

## Options

These were weighed by the cases that each covers. Only the last was built.

| option | why not |
|---|---|
| A command that formats a store, as TigerBeetle has | It is the only one that is always right, but every first start and every script would need it. |
| Ask whether the folder is a mount point, or is in `/etc/fstab` | systemd's sandbox makes every writable folder a mount point, and many mounts are in no such file. |
| A note beside the folder | The mount may be any folder above it. |
| Agents remember the farm | A controller takes batches with no agent up. It remains the way to notice a store that has gone back. |
| A note for each place and token | Scripts that reuse a path would never clash, but a change of token would drop the guard, and `up` keeps its token in the folder. |
| **A note for each place, in the user's state folder** | |

## The rule

The id is the random number that the store's mark already had, so no stored format changed, and backups and the log carry it. It is now drawn before a new farm's first answer.
A controller serves a store only if neither its note nor the objects' mark names another farm.

- The place is `--data`, or on etcd `--objects`. etcd may be replaced at will, so its addresses name nothing. Followers note too, since one may be the first to start after an outage.
- An empty etcd is checked after the log has restored it.
- A bucket has no mounts to compare, so one with no `v1/mark` is refused at each start of a term. A new farm writes an empty one first, so a crash between the two marks locks nobody out.
- `--forget-farm` takes the id. A plain switch would be left in a unit's settings, and turn the guard off for good.
- A farm that this very process began yields to an older one that turns up. Otherwise a first start before the mount would make the mistake the noted farm, and refuse the real one.
- `rm -r farm` and another `lockstep up` is everyday use. It starts anew if the whole folder is gone and the path still leads to the same place in its file system, since then no mount hides anything. `controller` makes no such exception.
- Temporary farms note nothing. The project's tests and benchmarks keep their notes in their own folders.
- The note [also goes](bugs/bare-mount-point-with-the-home-on-it-is-a-new-farm.md) to `/var/tmp`, which is used only if this user owns the folder there. With nowhere to write, an existing farm is served and no new one is begun.

## Costs and limits

A term begins with a few more reads of the store and of `v1/mark`, and an embedded store's leader now waits for S3 to answer one. A new farm flushes its mark and its note first. None of it was timed.

A note is about 150 bytes and is never deleted, since a place that is gone looks like one that is not mounted. `/var/tmp` may be cleaned after weeks.
The first start of this release at a place has no note. It is guarded only if the objects are elsewhere and are there. So is a container whose home does not last.
A bucket that is emptied under an embedded store's running leader is not noticed.
