# Snapshots: a part and its guests in one file

A cluster lives and dies with its agent. So each fresh machine boots again, and a replay to a late moment starts from boot.
A prototype started three kubeadm control planes from files in 1.4 s, where their boot took 117 s. It read `/proc` as root,
checked nothing, and parted pages that processes had shared.

**What exists is the core.** A fork can go through a snapshot, but only test hooks ask for that: `LOCKSTEP_SNAPSHOTS=FOLDER` sends
every fork through one, and `LOCKSTEP_RESTORE=FILE` makes the copies from an earlier one. There is no command and no store yet.

## The design

| step | who | where |
|---|---|---|
| The part stands still, as for any fork. | agent | `part/fork/mod.rs` |
| Its state becomes one value, `Past`. | agent | `part/books/past.rs` |
| Each guest is forked, and the fork is told to `Save`. | agent | `Guest::save` |
| The fork moves its frozen layers into its top one, and its private pages into its memory file. It plans the steps that rebuild its processes, and leaves those in its heap. | guest | `mm/snapshot.rs`, `mm/rebuilding.rs` |
| Each guest is now two sparse files. Their pages are stored once, in zstd frames of 1 MiB with digests. | agent | `snapshot/` |
| New files are filled, and a kernel is launched on them in the phase `Restore`. It takes the steps. | both | `Guest::restore` |

The seccomp filter is unchanged, and the agent never reads a step or a process.

**The state.** A boot, a plain fork and a snapshot all make their books from a `Past`. It is taken apart with no `..`, so a new field
of `Books`, `Recorder`, `HostFiles` or `Output` does not compile until it is saved or named as the host's. A new field of `World`
needs serde. The encoding is CBOR, since records and faults leave out defaults, which postcard cannot read back. Links' dice are
now `rand_xoshiro`'s, the generator behind `SmallRng`, which cannot be serialized.

**Why a throwaway fork.** Saving opens every page to reading, and empties the layers. In a fork nothing needs undoing, and
the source need only wait for that fork. (Today it still waits for the packing too.)

**Why the kernel's record, and not the host's list of mappings.** The list needs `/proc`, and paths and layers must then be guessed
back from inode numbers. A record of every host mapping would cost each `mmap` of every run. The regions, guards, wires and
closed pages already say all of it, and `protect_anew` already applies them.

### Shared pages

If a shared page comes back as two, programs see less free memory than in a plain fork. Only a fork shares a page.

| option | result |
|---|---|
| Fork along the spanning tree that shares most, as the prototype did. | It parted 29 of 70,487 pages. |
| Record each census era's parent. | Not built: the chain grows with each fork of every run, whether or not it is saved. |
| **Derive the tree from the eras that spaces still have pages of.** | Chosen. |

Eras are numbered in order of time, and all that have a page of one descend from it. So joining their holders from the youngest
era to the oldest gives a tree in which no page hides one that is still needed. `mremap` breaks that argument. So a page that the
first plan fills twice is filled in at a free address instead, and each process moves it from there. If the second plan still
parts a page, the guest answers `NotSaved`. A page that several spaces claim by name is compared byte for byte, since one that
the host has swapped out keeps its name through a store.

### The host's clock

An offset on every reading would mend the whole kind, but each call and the vDSO read that clock, and the cluster page compares
the readings of all members. So the four stored ones are dealt with one by one. `safe_until_host_ns` and `met_host_ns` are
reset, `reported_host_ns` is compared both ways, and `last_fault_ns` is replaced at the next fault. **A new stored reading must be
reset in `snapshot::restore`.**

## Measured

All on three cores of a crowded machine, in the tests' build.

- With free computing, 14 seeds of `programs/relatives.c` printed the same 24,914 lines as after a plain fork. Its processes fork, move,
  drop and protect private, shared and file pages at random, and print their contents, `mincore` and the free memory.
- 90 end-to-end tests of forks, branches, kept trunks and containers ran with every fork sent through a snapshot, 872 in all. None was
  declined, and 89 passed. The other is the first failure below.
- With free computing and one seed, all branches of five examples had a plain fork's digests. Their snapshots took 4.4 MiB (etcd), 3.6 (Sentinel),
  3.0 (NATS), 0.5 (supervisor) and 25 (ZooKeeper).
- `kubernetes/pods.toml`, at 140 s, took **294 MiB and 11.5 s to save**, on one core. Both restored branches passed, and the one with the power loss
  **replayed from boot** with its digest. Restoring was not timed, and neither was a plain fork before and after the change.
- With the sharing taken out, `relatives_share_the_pages_that_they_shared_before` fails. With `safe_until_host_ns` left alone, a process that is restored
  under a clock a day earlier outlives its `memory.max`, and that test fails. No test shows the other three readings.

## What failed

- **I took the view of the host's files after noting when the run began.** Before, it was the other way round. Once a run was then not
  replayable, since `/etc/localtime` "changed while it ran". The view's links are made with it, so the old order is back. The failure
  came only once, so that cause is from the code.
- **Pages that were only read are not yet exact.** With areas of 256 KiB, 3 of 6 seeds differed, in 1 to 19 lines and only in `mincore`. It seems
  that a program's later `fork` hands down the page of zeroes only where the host's mapping has ever had a written page, which a rebuilt one does not
  remember. Mappings of 1 MiB or more always have had one (`prepare_for_guards`), and with those no seed differs, so the test uses them.
  Replays record `mincore`. Its answer should come to rest on the kernel's own record.
- **A fork that fails every time makes `lockstep run` wait for over a minute with no word.** A damaged snapshot showed it. Whoever restores trunks must boot instead.

## What is left, for three people

Nothing below is begun. Until the first part is done, a snapshot is good only on the host that made it, and only from a trusted writer.

**1. Another host, and hostile files.** `snapshot/mod.rs`, `part/books/{past,host_files,recorder}.rs`, `part/fork/saving.rs`, `part/start.rs`,
the kernel's `mm/{snapshot,rebuilding}.rs` and `platform/src/base.rs`. Land `PartRunner::restore(host, spec, snapshot)` first, since the others need it.

- Restore with no source. Today the trees of `files` and images, `MemoryUse` and the view of the host come from it. The plan's hosts, placement and local
  paths must come from the new `PartSpec`, never from the file.
- Check the CPU, and the host's files by digest, as a replay does. Then refresh the times and inodes in `BaseFile`, `SeenFiles`, hard links and telltales.
- Check `Past` (slots, lengths, times), bound the index and what it unpacks to, and authenticate a farm's own. Keep the episode and output readable by later builds.
- A guest declines a folded space (60,000 mappings), over 1,000 moved runs, and terabytes that an old host cannot list. `mincore` is above.
- The seeded test over every example, and the thousand damaged files.

**2. Speed, size and trunks.** `snapshot/pages.rs`, `guest.rs`, `node/trunks/`, the controller's trunks and searches, the shelf, the pytest plugin.

- Pack on another thread once the throwaway forks exist. Save, pack, unpack and restore side by side: each is on one core now.
- Layers are copied twice, and private pages are in memory twice during a restore. Name layer pages by host file and offset: the prototype found 99% of them in
  the host's image archives. Restore once for each host, and fork that.
- Stored trunks with their rules, the shelf, caps, and `replay --until` from the nearest one.

**3. Saving and moving clusters** has [an entry of its own](moving-clusters.md).
