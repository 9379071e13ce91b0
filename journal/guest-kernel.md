# How the guest kernel waits, execs and forks

**Problem.** A guest has many processes, one kernel, and must be copied whole in a few milliseconds. Host `fork()` copies
one single-threaded process and none of its shared memory. So where kernel state lives, and what a blocked call looks like,
decide how hard everything else is.

These choices were made on paper, from the costs of an earlier prototype, before any code ran. No alternative was built.

| question | options | choice, and why |
|---|---|---|
| Where is kernel state? | An arena with offset pointers and its own containers; or the whole Rust heap and all statics in one shared mapping at a fixed address. | The second. The kernel is a static program linked at a fixed address, so `Rc`, `BTreeMap` and vtables mean the same in every host process. A pointer into private memory cannot be made by accident, since there is almost none. |
| What is a blocked call? | A state machine that is retried; or a green thread with a kernel stack in the arena. | The stack. Calls are written as in Linux, with plain blocking code. A stack in the arena can go on in another host process, and a fork copies it with the rest. It costs about two touched pages a thread. |
| What is `execve`? | A host re-exec with the arena inherited; unmapping everything in place; or moving the thread to a blank process. | Moving. A monitor process that maps no program forks blank ones. The same path serves `vfork`, whose child is only a green thread in its parent's memory until then, and seccomp can deny `execve`. |
| What does a fork of a member copy? | Each subsystem saves and restores itself; or one file holds everything. | One sparse memfd holds the device, the arena and the disk. The agent copies its data and each process clones itself from its wait loop. The kernel proper does two things in a copy: it maps shared pages again and reseeds its generator. |
| Can processes share descriptors? | `CLONE_FILES`; or no long-lived descriptors. | None but five fixed ones. Processes that are each cloned from a different parent cannot join one new table, so base files are opened by path. |

**What came of it.** The file system, sockets, signals and processes were written side by side against this core, and none of
them has any code for forking. Static busybox and Python ran on the first try. A guest running `sleep` costs 187 KiB beyond
the program, against a target of 2 MiB.

**What it costs.**

- A program can write over its own kernel. The sandbox, not the kernel, is the boundary.
- Kernel stacks have a canary and no guard page, since a guard would have to be set in every process.
- A private mapping of a disk file is a copy. A host private mapping would go on showing the source's pages in a fork.
- The kernel has no `std`, and none of its libraries may choose AVX code at run time.

**Wrong guess.** The first vDSO had no symbol versions, on the belief that every loader takes that as matching any. glibc does.
Go 1.19 follows a null pointer, and etcd died before `main`.
