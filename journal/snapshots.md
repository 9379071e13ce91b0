# Snapshots: a part and its guests in one file

A cluster lives and dies with its agent. So each fresh machine boots again, and a replay to a late moment starts from boot.
A prototype started three kubeadm control planes from files in 1.4 s, where their boot took 117 s. It read `/proc` as root,
checked nothing, and parted pages that processes had shared.

This entry is about the file, and about saving and restoring one part. For tests, `LOCKSTEP_SNAPSHOTS=FOLDER` sends every fork through a
snapshot, and `LOCKSTEP_RESTORE=FILE` makes the copies from an earlier one. Both take the path that another host would.

## The design

| step | who | where |
|---|---|---|
| The part stands still, as for any fork. | agent | `part/fork/mod.rs` |
| Its state becomes one value, `Past`. | agent | `part/books/past.rs` |
| Each guest is forked. The part goes on, and another thread does the rest. | agent | `part/fork/saving.rs` |
| The fork moves its frozen layers into its top one, and its private pages into its memory file. It plans the steps that rebuild its processes, and leaves those in its heap. | guest | `mm/snapshot.rs`, `mm/rebuilding.rs` |
| Each guest is now two sparse files. Their pages are named in the guests' trees, or else stored once, in zstd frames of 1 MiB. | agent | `snapshot/` |
| Another agent checks the state, its own CPU and its own files. | agent | `part/books/saved.rs` |
| New files are filled, and a kernel is launched on them in the phase `Restore`. It takes the steps. | both | `part/fork/restoring.rs` |

The seccomp filter is unchanged, and the agent never reads a step or a process.

**The state.** A boot, a plain fork and a snapshot all make their books from a `Past`. It is taken apart with no `..`, so a new field
of `Books`, `Recorder`, `HostFiles` or `Output` does not compile until it is saved or named as the host's. A new field of `World`
needs serde. The encoding is CBOR, since records and faults leave out defaults, which postcard cannot read back. Links' dice are
now `rand_xoshiro`'s, the generator behind `SmallRng`, which cannot be serialized.

**Why a throwaway fork.** Saving opens every page to reading, and empties the layers. In a fork nothing needs undoing, and
the source need only wait for that fork.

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

A guest at first declined a space with over 1,000 moved runs, and one that was folded (60,000 mappings). Moved runs now count among the
space's host mappings, so about 30,000 fit. A folded space is rebuilt as if it had just been folded, with no page copied. A guest still declines:

- more moved runs than that;
- a shared page of a file's view that one relative has in a fold and another has not;
- a writable mapping of over 128 GiB on Linux before 6.7, which cannot list its pages.

### Pages that were only read

With areas of 256 KiB, 3 of 6 seeds of `relatives.c` differed from a plain fork, only in `mincore`. A program's later `fork` hands down the page of zeroes
only where the host's mapping has ever had a written page, which a rebuilt one does not remember.

| option | cost |
|---|---|
| Report only written pages. | Linux reports those that were read too. |
| Give every mapping a written page, as those of 1 MiB get. | A fault and a call for each `mmap`. |
| **After a program's `fork`, have the child read what its parent had only read.** | Chosen. The census lists those pages anyway. A fork with any visits the child once, with a `mincore` for each run. Not timed. |

### Another host's files

The file holds what a recording would say of the host's own files, and the new host checks that with a replay's code. So a folder's names, a missing
file and the accounts get stand-ins, and any other difference is refused by name. A sequel allows no stand-in, since a boot would have seen otherwise.

Then each side takes the new host's inodes and times: the agent for what was seen, and the kernel for every `BaseFile` and half-loaded hard link.
Doing that at a file's next use would need no list of them, but would miss an edit in between. A guest takes along `/etc/passwd` and the like if it
has loaded them, since a stand-in only serves a later load. The CPU must have the same register sets, which a replay need not: threads' `xsave` areas are in the file.

### Hostile files

The table of contents has every frame's digest, so one digest covers the file, and one keyed digest seals it. The table is JSON and the output is in plain
frames, so any later build reads those. The rest needs the same build, which leaves its encoding free to change.

- Paths, peers and placement come from the new `PartSpec`. All of the plan that can be derived is derived again.
- Names of output files must be those that the members would get. A tree's file is opened beneath its root, through no link, and only if anyone may read it.
- Each size is held against the free memory or disk before it is unpacked.
- `Past::check` holds the state to each rule that the agent's code relies on. **A new field needs its rule there.**

I weighed one rule for all numbers, such as "under 2^59 unless it is a digest". It would go by fields' names, and says nothing of indexes and sums. So the
rules are written out, and a test that changes one value anywhere in the state looks for those that are missing. It found one, at its 526th file: a trace's
tail in a member with no trace made the part's thread panic.

With no key, a forger can still make the cluster say anything, as the author of an episode can. That is why a caller's file is never a trunk for others.
A signature would need a key that the saving and the starting farm share, and a colleague's has none. To replay each file from boot before it starts would cost the very time that it saves. So the manual promises neither, and names `replay` as the check.

### Pages that the host has

Nearly all of a container host's disk is copied from image archives. The guests know nothing of that, since the copies pass through pipes and
programs. So the agent searches the large files of the guests' trees, at each multiple of 512 bytes. A sum of 32 words rules out most places, and a digest decides.
It reads at most four times the bytes that it could save. Each excerpt has its own digest, so a tree that differs is refused.
Gzipped layers never match, and their pages are stored.

### The host's clock

An offset on every reading would mend the whole kind, but each call and the vDSO read that clock, and the cluster page compares
the readings of all members. So the four stored ones are dealt with one by one. `safe_until_host_ns` and `met_host_ns` are
reset, `reported_host_ns` is compared both ways, and `last_fault_ns` is replaced at the next fault. **A new stored reading must be
reset in `snapshot::restore`.**

## Measured

All on three cores of a crowded machine.

### Exactness of the first version, in the tests' build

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

### Speed and size

`control-planes.toml` at 119 s, while it still imported its images from archives, in the release build. Its guests' files held 3.8 GB, and the
snapshot took **164 MiB**. The machine's load was 60 to 100 on 32 cores, so CPU time says more than real time. These are two rounds.

| step | real time | the agent's CPU time |
|---|---|---|
| the source stands still | **0.16 s** | 0.08 s |
| the forks save themselves | 2.1, 2.9 s | |
| hashing | 2.5, 1.9 s | 3.2, 3.3 s |
| searching the trees | 0.5, 0.4 s | 1.0 s |
| packing | 1.3, 1.8 s | 2.3, 3.2 s |
| freeing the forks' files, which no caller waits for now | 0.8 s | 0.8 s |
| decoding the state, before its logs became byte strings | 0.18 s | 0.18 s |
| checking the host's files, whose digests were known | 0.02 s | 0.02 s |
| unpacking | 2.4, 4.0 s | 4.1, 5.7 s |
| the guests rebuild themselves | 1.3, 2.1 s | |

**The roofline of a restore,** estimated, is the host's making of pages: 3.8 GB of files and 1.3 GB of private pages. At the 1.5 to 2 GB/s of one core, that is 3 core-seconds.
Unpacking 1.1 GB takes one more, and the digests of about 2 GB of the host's files one more on a fresh agent. Eight cores could thus do it in 0.6 s, but for two
things that go one page at a time: Linux lets one writer at a time into a memory file, and a guest has one thread. Each takes about 0.5 s for a control plane.

### Every example

25 of the 27 examples were each forked at two drawn times, on one host and on two, with four drawn faults, as an ordinary user. In all 50 cases the digests
were a plain fork's with free computing, and a branch with charged computing replayed from boot. That took 35 minutes, two at a time.
`retries` and `control-planes` were not run. CI runs four small examples twice, and between them they meet every kind of fault.

Later `benches/snapshot_examples.py` added Compose, and gave one case of each example damaged disks, wrong dates and shutdowns. All 46 cases of the 23 examples without Kubernetes passed, two of them started by hand.
So did one case each of `control-planes`, `eviction`, `failover`, `go-test` and `pods`, with those faults. Such a case took up to 11 minutes on crowded cores, and the other 21 were not run.

### Damage

- Of 1,000 files with bytes changed, moved, dropped or cut off, all are refused. That test runs in CI.
- Of 8,000 with one value or some kernel memory changed and all digests made right, a key refused all. That was before a trunk carried its warps. With no key 5,948 were refused, 2,017 passed, 29 ended as
  failed clusters, 5 as incomplete and 1 as a timeout. None made the agent panic or hang. CI tries 200.

## What failed

- **I took the view of the host's files after noting when the run began.** Before, it was the other way round. Once a run was then not
  replayable, since `/etc/localtime` "changed while it ran". The view's links are made with it, so the old order is back. The failure
  came only once, so that cause is from the code.
- **A rebuilt fold unfolded itself at once,** since `protect_anew` presents whatever it protects. The host then ran out of mappings.
- **The first folded space that came back had 14 MiB more free memory than after a plain fork.** The snapshot was right: [the plain fork was wrong](bugs/fork-parts-folded-pages.md).
- **A fork that fails every time makes `lockstep run` wait for over a minute with no word.** A damaged snapshot showed it. Whoever restores trunks must boot instead.

## What is left

- A snapshot of a spread cluster is one for each part, so pages that several parts have are stored several times.
- A restored guest's disk shares no page with the other members', as a booted one's does not. Sharing them would save most of the unpacking.
- The folded mappings of a restored space are not those that its source had unfolded since. So its next folding may come at another time.
