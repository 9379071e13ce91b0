# With free computing, code was in no figure of memory

**Found by** the model that mended [the same for data](free-computing-counts-no-page-read-from-a-file.md).

**How it showed.** A process that had run through 64 MiB of code had a peak of 96 kB. An idle `node` had 5 MB, where it has 41 on Linux.

**Cause.** Code was never absent, and nor was what the kernel maps of a program as it starts it.

**Fix.** With free computing those start absent too, at first only [from 4 MiB on](free-computing-counts-no-load-from-a-small-mapping.md). They open with no word to the disk, so they meet none of its delays and faults, as before. That `node` now has 35 MB.
To a replay an absent page is like a wire, whose fetch also ends a burst: it holds no site, and is not shadowed or stepped from a copy. Generated code is left as it was, and so is a mapping that `mprotect` makes executable.

**Test.** `memory::loads_from_mapped_files_count_with_free_computing_too`, with a new case in `memory_peaks.c` that fails without the fix. Linux judges that program.
Once, in a build that made every file's code absent with either kind of computing, the 66 tests of replays, preemption, telltales and snapshots passed. So did free runs and replays of etcd, `node`, `gcc` and a Go program that is preempted in two branches.

**Cost.** A fault for each 64 KiB, in real time only. A seed gives such a program another run than before.

**A wrong guess.** That marks, wires, patches and shadows would each have to learn of absent pages. They all protect pages through one function, which knew of them already.
