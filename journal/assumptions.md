# What the code assumed, and where it was wrong

**Problem.** Each part had passed its own tests and CPython's and Go's. Those show what someone thought of, so the code was read
again from outside, for wrong answers, wrong clocks, lost data, hangs and kernel panics.

## What was checked against what

| code | against | how |
|---|---|---|
| platform; the kernel's scheduler, memory, traps and turns | the x86-64 ABI and Linux | read whole; each suspicion became a C program |
| processes, signals, futexes, files, descriptors, System V objects, sockets, TCP, UDP, netlink | Linux 7.3 on the same machine | read; 29 probes run on both and compared |
| every system call | overflow checks and panics | `random_calls.c`, over 60,000 rounds of up to 1,200 calls |
| sandbox | what each allowed host call can reach | read; the probe of `confinement.rs` |
| images | the layer rules of the OCI image specification | read |
| the store | the limits and defaults that etcd 3.4.23 prints | read |
| files and results | the source of `object_store` 0.14.3 | read |
| the warp log | what a crash, a full disk or a failed flush leaves | read; nothing found |

Not read: the machine's files in `/proc`, the network stack's port and connection tables, the barrier, most of the agent, and the
controller apart from its store, objects and retention.

## What was wrong

The first two groups were each reproduced before they were fixed, apart from those marked *.

| assumption | what happened | test |
|---|---|---|
| An address where `rdtsc` once trapped still holds one. | After new code was mapped there, `mov eax, 0x310f` silently became `mov eax, 0x0b0f`. | `counter.c` |
| Code stays where it is. | Generated code that was copied, or a mapping that moved, died on the `ud2` in it. | `counter.c` |
| Decoding falls into step before it reaches a site. | Not just after data. A function that began with `rdtsc` read the host's counter. | `counter.c` |
| A gap between mappings is free for call stubs. | The program filled its own gap with `MAP_FIXED`, and its next call crashed. | `memory_call_sites.c` |
| A copy's fresh entropy is the last that it gets. | A boot that waited in the inbox came after it, so sibling copies drew the same bytes. | `fork.rs` |
| A signal may end any futex wait. | glibc takes `EINTR` from a priority-inheritance lock to mean that it is held. Two threads were inside one mutex. | `futex_waits.c` |
| `open` can take its descriptor last. | With none left, it had already truncated the file. | `system_limits.c` |
| A member far past its caps is lying. | One large `read` got there honestly, and failed the cluster in place of the process. | `hostile.rs` |
| An archive with the same inode, size and date is the same.* | Reproducible builds fix the date, so a rebuilt image could run as the old one. | `archives.rs` |

| assumption | what happened | test |
|---|---|---|
| Only the direction flag matters to the kernel. | The alignment-check and trap flags crashed it. | `memory_call_sites.c` |
| Closing a file does not recurse far. | Sockets sent inside sockets overflowed a kernel stack, as did `O_ASYNC` on a `signalfd`. | `io_chains.c` |
| A call does all of its work or none. | Linux's `madvise` acts on both sides of a hole, and its reads count what came before a bad page. | `system_limits.c` |
| `mremap` needs room for both copies, and a length. | Wrong `ENOMEM` under `RLIMIT_AS`; no second mapping of shared pages. | `system_limits.c` |
| A file offset plus a length fits in 64 bits. | It wrapped. | `memory_maps.c` |
| A netlink request is short and its address is 4 or 16 bytes.* | Attributes were searched by recursion, and a prefix length wrapped. | `io_chains.c` |
| Mappings are small enough to walk. | `getrusage` took 2.0 s with a sanitizer's 16 TiB. The whole episode now takes 0.07 s. | none: it is speed |

These were found by reading alone:

| assumption | what would happen | now |
|---|---|---|
| etcd forgets old values. | By default it never does, and it stops at its quota. | The leader compacts it. |
| `object_store` times out a stalled request. | Its 30 s cover the whole body, so a long download always fails. | The limit is on each read. |
| A file that exists when it is asked about will last. | A sweep could delete it as its episode was accepted. | Sweeps and submissions exclude each other. |
| The guest needs `fstat`. | Its memory file's time stamps gave a guest that had taken over its kernel the date. | It can only stat by name, in its trees. |
| Descriptor 3 is a memory file. | Such a guest could put a fork's warp page there, and write past its end on the host's disk. | See below. |
| A guest takes memory only in its turn. | Such a guest was never measured while it waited. | One member is measured each second. |

## Keeping the warp page off descriptor 3

Seccomp sees numbers, not files, and `RLIMIT_FSIZE` would bind the memory file too. But the host gives received descriptors the
lowest free numbers in order, the memory file comes first, and a guest cannot close 0 to 7. So no warp page is ever number 8,
and the filter lets only 8 be copied to 3.

## No time namespace

It would shift the origin of `CLOCK_MONOTONIC` and nothing else. The kernel may switch `rdtsc` on, which shows the same uptime,
and differences between readings show real time under any origin. It would have added a requirement on hosts and hidden nothing.
So a guest that takes over its kernel can still tell how much real time passes, and `docs/sandbox.md` says so.

## What the methods were worth

The random calls found one fault, the wrapped offset, and only with overflow checks on. Development builds of the kernel now have
them. Everything else came from reading and then writing the program that the code was not ready for. One run of random calls
looked like a hang and was not: it finished when given longer.

Two changes to `rdtsc.rs` merged without a conflict and together broke it, because each rewrote sites in its own way. There is now
one function for that.
