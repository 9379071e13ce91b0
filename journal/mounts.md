# Paths, mounts and overlays

## The problem

A path was a bare inode, an inode had one parent, and the mounts were a closed list of seven. runc binds a folder onto `/proc/self/fd/N` and
reads the link back to check the target, which needs two paths to one folder that spell differently. A trial that faked mounts had shown
that little else was missing.

## A mount and an entry, over stored inodes

Three shapes were considered.

| shape | why not, or why |
|---|---|
| A mount beside the inode, which keeps its one parent | The least change. But a file with two names has one place, so a bind onto one name covers both, and `/proc/self/fd` shows whichever was looked up last. |
| Folders hold entries, as in Linux's cache | One lookup a name. But entries and folders then hold each other, an unmount must take them apart, and the journal would have to roll entries back too. |
| Folders hold inodes; entries are made by lookups, and an inode remembers those in use | Chosen. What is stored knows nothing of mounts, and nothing holds itself, so an unmounted volume is freed when its last path goes. |

Only the third was built (cf8850b). Its price is the entries. A call on a path of five names took this many ns, as the best of 7
interleaved runs of three million, on a loaded machine:

| | `stat` | `open` and `close` |
|---|---|---|
| bare inodes (3e5d2b2) | 224 | 284 |
| an entry made for each name, as in 7e62a4a | 401 | 523 |
| with the entries of the disk's recent folders kept (a8d07fd) | 327 | 446 |

The guess was that allocation was all of the cost, and it was under half. What is left is spread over the walk: the second search for each
name, the check for a mount, and counting references to two objects. The kernel's other changes up to ebc2274 are in the last two rows
too. In the Kubernetes episode no function of the walk reaches 0.3% of the time, so it was left there.

## Propagation is real

Accepting `MS_SHARED` and doing nothing was enough for the trial's pods. But a volume with `mountPropagation` would then be silently empty.
Real propagation took about 200 lines. Its rules have corners that the manual page leaves out, such as a mount that arrives under an
existing one, and which copies an unmount takes along. So `mount_random.c` makes 300 seeded sequences of mounts, binds, moves and unmounts,
and Linux and the guest must print the same errors and the same tree.

## An overlay's inode is a stack of stored ones

containerd's other snapshotter copies the whole image for each container: with 155 MB, `ctr run` takes 0.31 s, against 0.13 s on an overlay.
Two ways to build an overlay were weighed:

- Show the layers' own inodes, and swap one at a copy-up. Then two containers would share the locks and watches of their image's files.
- Give each file an inode of the overlay's own, for its number, locks and watches, and take all else from its top layer. Chosen (7e62a4a).

Reading, mapping and flushing needed no change, so containers share their image's pages. The upper layer is ordinary files, with Linux's
whiteouts and opaque marks, since containerd writes layers in that form directly. So the disk's journal covers it with no further work. A
copy is flushed before it gets its name, or a power loss could leave an empty file that hides the original.

Seeded random changes through 39 stacked layers found one difference from Linux: renaming a merged folder over a file is `ENOTDIR`, not `EXDEV`.

## What real nodes showed

The kubelet needed five settings in `/proc`, and then the whole episode passed at the first try. That hid a fault: its log said every 10 s
that it did not know the group `/kubepods`, so it had no statistics to evict pods by. It learns of groups through inotify, and a generated
folder was a new inode at each lookup, with no watches. The episode's test now also reads the nodes' logs.

A node that lost power 15 s after starting a pod could never restart it, in about half of the runs. That looked like a fault in mounts, and
was the disk model at work: containerd writes a CNI result without a flush, and then cannot read the empty file. Real clusters meet the
same ([containerd's report](https://github.com/containerd/containerd/issues/8197)). The example's nodes now keep those files on a tmpfs.

Once computing was charged only as debt, the nodes took 13 times as many turns. containerd times its own garbage collection, which is a
commit with two flushes, and then sleeps for 50 times as long. A flush took no time, so it measured 700 ns and woke every millisecond. Alone
for 100 s it made 102,686 warps; with flushes of 250 µs, 10,190; and with 1 ms, 3,393. So every flush now takes time (c87f662).
