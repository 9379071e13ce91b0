# Sharing the disk with forks and programs

This replaces the copied disk of [disk.md](disk.md).

## The problem

A fork with 1 GB on disk took 0.5 s and 1 GB. And a private mapping of a file on the disk was a copy, so each `exec` of a program from a container's image
copied it whole. Both had one cause: the contents were in the member's memory file, which a fork replaces, and a private mapping cannot be
pointed at another file without losing what was stored to it.

## The options

Only the last was built.

| | why not |
|---|---|
| one file for a member and all its forks, with a part for each | A copy could write to its source's part. There are too few offsets for a terabyte to each file in each copy, and the host could not say who uses what. |
| the agent moves the data to a shared, read-only file at the fork | The first fork still copies everything. |
| a copy reads its source's file, and the source stops reusing what it has lent | The source cannot know when to free that, and a fault in it would reach its copies. |
| the top layer is a file of its own, which a fork seals; source and copies each get a new one | |

With the last (4bab2c9) the host does the counting: a layer's memory goes when the last process closes it. The agent keeps no list of layers.

A member has 32 layers, each a descriptor. A top of under 1 MiB is copied as before, unless a private mapping uses it. At a freeze, a layer that is down to
a quarter in use is moved up and closed, and so is the smallest if none is free. So a trunk can be forked for ever, and frozen layers held at most four times
what was in use at the last freeze.

A change moves its whole chunk up, of 64 KiB. By the page, a database that is mapped and written at random would soon need more than the 65,530 mappings that a host
allows. Chunks grow with their offset for the same reason, so that 16 GB has about 16,000.

The base became one more layer, which removed the copy of a whole file at its first change.

## Nothing may show whether there was a fork

A branch is replayed without its trunk's other forks. A private mapping of the top layer sees later writes to its file, and one of a frozen layer does not.
So a private mapping that has never been writable or executable follows the file, as on Linux, and any other gets copies of the pages just before they change.

## Numbers

`benches/fork.py disk`, on a loaded 32-vCPU AMD EPYC VM:

| 1 GB on disk | first fork | later ones | a fresh copy takes |
|---|---|---|---|
| 3e5d2b2 | 581 ms | 511 ms | 954 MiB |
| 4bab2c9 | 21 ms | 21 ms | 0.4 MiB |

Under that load a fork of seven etcd members took 9 to 42 ms with either build.

Anonymous shared memory is still copied. It could be layered the same way, but each of PostgreSQL's processes would then take a fault for each
chunk of its buffers. That was not measured.
