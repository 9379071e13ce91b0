# Moving a gigabyte once

## The problem

A kubeadm episode has 813 MB of files. At 596ea74 every `run` packed and hashed them all, and downloaded them again for its results. A temporary farm also
stored, unpacked and copied them, and then deleted it all. On a farm, every cold host pulled its own copy from the leader.

## On the caller's machine

Commands keep large archives on a shelf, and know a source again by its inodes, as git's index does. Results and members' trees are hard links.

These are seconds outside the episode (the command's time less the report's), with the episode cut off after 1 s. They are single runs on a shared
32-core VM at a load of about 55. The new figures are of a development build of eefa850.

| | 596ea74 | eefa850 |
|---|---|---|
| temporary farm, empty caches | 10.9 | 1.25 |
| again, twice | 9.3, 8.5 | 0.17, 0.20 |
| after an edit of one small file, twice | 9.4, 9.2 | 0.15, 0.24 |
| `lockstep up`, empty caches | 8.4 | 2.8 |
| again, twice | 5.1, 4.0 | 0.22, 0.11 |
| after an edit, twice | 5.8, 6.5 | 0.26, 0.30 |
| disk for each further folder of results | 813 MB | under 1 MB |

With `TMPDIR` on another file system than the shelf, a release build took 0.4 to 0.6 s. With the results on another too, it took 1.0 to 2.1 s,
and each folder of results had its own copy.

**An edit inside a large folder** would still have sent the whole folder. The usual answer is a manifest that names each file's blob. That is a new stored format,
which the sweeper, results, replays and the API would all have to follow. But entries of `files` can already be laid inside each other. So the client cuts a
folder into several entries, and nothing else knows. Its costs: episodes' JSON grows, and a flat folder of small files stays one piece. The manifest was only argued.

**Nothing on the shelf is flushed.** An archive counts while its date is the machine's boot time, and is otherwise hashed again. That one rule covers a
power loss, and a write through a link in some folder of results.

## Between hosts

Three designs were argued, and the last was built.

| design | against it |
|---|---|
| a chain or tree that relays the stream | One slow host slows all below it, and a dead one stalls them all at once. |
| a home agent for each chunk, by hashing | It needs no state, but with more hosts than chunks each home serves every host, and warm hosts do others' work. |
| the leader names a source for each chunk | The leader hears of every chunk: 6,000 small requests for 400 MB on 60 hosts. |

Each source has three turns, so a slow one gets little to do. Chunks have no digests of their own. A wrong one is found at the end, and costs a second fetch.

`benches/cold_hosts.py` gives each node a link of limited rate, on one machine. These are the seconds that a cold wave lost to a warm one, in single runs at a load of 50 to 70.
600 Mbit/s was chosen so that 596ea74 loses what it lost with 400 MB on 30 real machines.

| 100 MB | one copy takes | 596ea74, 30 hosts | 30 hosts | 60 hosts | 30, one stalled |
|---|---|---|---|---|---|
| 600 Mbit/s | 1.3 | 41.4 | 3.2 | 6.6 | 4.7 |
| 150 Mbit/s | 5.3 | | 9.1 | 10.9 | |

The first row's 60 hosts probably ran out of the one machine's cores: each host takes about 0.9 core-seconds for 100 MB. Where the links are the limit, twice the
hosts lose a fifth more. With the whole 400 MB at 2,400 Mbit/s, 30 hosts lost 8.5 s, at a load of about 45.

## The shelf and the agents' caches

A member's `files` and image go to the farm as [uploads](../docs/reference/api.md), which are named by their contents. A file or subfolder of 8 MiB or more
is an upload of its own, so an edit sends only the *piece* that it is in. A folder has at most 64 pieces, and each small file counts as 8 KiB.
Results show each piece as an entry of `files`.

Commands keep uploads of 1 MiB or more on a *shelf*, `~/.cache/lockstep` or under `XDG_CACHE_HOME`. They read a file again only if its inode, size,
mode or times have changed, the time of change included, or if it was under 2 s old. They write its dirty pages back first, so that a store through a mapping changes its times.
On a file system that cannot show where a file lies on its disk, such as `tmpfs`, NFS or ZFS, they read it every time. Folders of results get copies, and a temporary farm runs from the shelf by hard links. Across file systems those become copies too, so keep the shelf and `TMPDIR` on one.
The shelf holds 4 GiB of uploads, and as much again unpacked. All or any of it is safe to delete while no command runs.

On a farm of three hosts or more, agents that need the same upload at once get its chunks from each other, on the port that they listen on.
The object store serves each chunk about once. A peer that gives nothing for 3 s is passed over, and an agent that reaches no peer uses the store alone.
The whole is checked against its digest. An agent keeps the packed form for a minute, beside the unpacked one.

An agent drops files that no cluster uses when its cache passes `--cache`, or when they hold more of its disk than is free. With under a quarter
of the disk free (at least 64 MiB, and at most 1 GiB) it drops them all, and its idle kept trunks too.
If another program, such as a cleaner of caches, deletes some of them, they are fetched again, and a cluster that was using them fails as by a fault of its host.
That is checked before each verdict, exit code, copy, fork, pause and end of a hold, and now and then while it runs.

## Uploads in folders of results

Without reflinks, one command copies at most 256 MiB of them, or half of the disk's room. Its further folders share a read-only copy by hard links, and likewise a compressed spare in `.lockstep-uploads`. A disk with no room for both gets only the spare.
