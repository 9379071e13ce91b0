# How the disk forks

**Partly replaced** by [disk-layers.md](disk-layers.md): a fork now shares what was written, and copies none of it.

## The problem

A cluster is forked with its programs running, so the disk must be copied with files open, locked and mapped. etcd is
the hard case. It maps its database shared and 10 GiB long, writes it with `pwrite`, and expects the mapping to show the
write at once. It also preallocates a 64 MB log and holds an open file description lock on it. After a fork, each copy
must see its own writes through that mapping and nobody else's.

## The options

Only the last was built. The first three were ruled out on paper.

| where contents live | why not |
|---|---|
| a host folder per member, over the base | A fork must copy each file and swap each descriptor and mapping in every process. Guests would need host calls that write by path, and the host's clock would stamp their files. |
| the same, with reflinks | ext4 and tmpfs have none. |
| pages in the kernel's heap, shared between copies and counted | A mapping needs its pages to be one run of a host file, and a copy could reach its source's pages. |
| a sparse 1 TiB window of the member's memory file per file | |

The windows won because the fork then has nothing to do that is about files. The inode tree, offsets and locks are
ordinary kernel objects in the same memory file, which the agent already copies. Shared mappings are pointed at the new
file, as anonymous ones must be anyway. `pwrite` and the mapping hit the same host pages, so they agree with no code.
The same choice makes the disk outlive a power-off: the kernel just does not drop the tree.

The price is that a fork copies what was written, and that the disk takes memory. Medians of five
`lockstep fork --paused` of one member, timed around the whole command, with a development build on a shared 32-vCPU
Intel Xeon VM at a load of about 36:

| on the disk | fork |
|---|---|
| nothing | 15 ms |
| 1 GiB from `fallocate` | 14 ms |
| 100,000 empty files | 28 ms |
| 64 MiB written | 56 ms |
| 1 GiB written | 624 ms |

So a fork costs about 0.6 ms for each MiB. A prefix that loads gigabytes would want a sealed, shared layer under each
copy. The tree could take one, since it already copies files up from the base, but nothing here needed it.

## The base is read lazily

A name is looked up on the host once, by path, and hits and misses are both remembered. Whiteouts are not needed,
because a folder is listed in full before a name is removed from it. That also bounds the remembered misses: the 65th
lists the folder. `files` are not a second layer to search. They are grafted into the tree at the first boot, following
the base's links, since a plain overlay would let a file for `/bin/tool` hide Debian's `/bin` link and all of `/usr/bin`.

We expected lookups to matter to Python's start, which makes 278 `stat` and 64 `open` calls for `import socket, argparse`.
In a profile of ten such runs the whole guest kernel had 2.8% of the samples, and the host's `openat` and `pread` 3%
together, so we left it there.

## What we got wrong

A shared mapping of a base file first stayed on the base when another process later wrote to that file, as on
overlayfs. A reader would have gone on seeing old data. Copying up at every shared mapping would copy whatever a runtime
maps that way, so the copy-up now moves the existing mappings instead.
