# Instructions that show the host and do not trap

## The problem

A program that called `fegetenv` after x87 arithmetic was called replayable, and differed. `fnstenv` stores the last x87 instruction's address, and an AMD
host forgets that at a task switch: in a plain process, 200 of 200 saves after a short sleep differed from those with none. The first answer was a line in the manual.
But the instruction is not rare. Debian's libc has 5, in `getcontext`, `swapcontext` and its soft floats, and libm has 27, in `floorl` among others. They leave
the address on the stack, where any later [place](places.md) hashes it. `rdrand`, `rdseed`, `rdpid`, `rdpru` and `lsl` do not trap either.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
|---|---|
| Start each thread with an x87 exception pending, so that its first x87 instruction traps. | `fnstcw` and `fnstenv` do not wait, so they would show the false control word, and a program could restore it. |
| Search only once a trap shows that the x87 has been used. | The first burst that uses it may already have saved it. |
| Call every run that maps such an instruction unreplayable. | That is every run with a libc. |
| Trap at each one, and emulate it. | A trap takes microseconds, and `floorl` about 90 ns. |
| **Mark each as it is mapped, and patch a jump at its first trap.** | Nobody has passed the mark by then, so no thread stands in what the jump covers. A process that never comes to one pays only for the copied pages. |

## Telling code from tables

A wrong mark changes a program's results, which is far worse than a replay that differs. `objdump`'s plain sweep of libcrypto shows 58 x87 saves and
`lsl`s, all of which we take to be its tables. So only functions that `.eh_frame` or a symbol names are searched, and one counts only if it decodes to its very end, with every
jump landing on an instruction. On this machine's `/usr`, that left 20 files, none of them libcrypto or Node, and for libc, libm and libgcc it gave `objdump`'s counts.

Libraries that are certified for FIPS hash their own code in memory, and they have `rdrand`. They all ask `cpuid` first, so a file with AES instructions kept
its `rdrand`. That spared too much, and [a wire](bugs/rdrand-beside-aes-spoils-replay-silently.md) replaced it.

## What it costs

A search took 1.6 ms for libc, 4 ms for CPython, 17 ms for a JVM and 32 ms for Node. Each member of each run would pay that. So a member that has searched tells
the others of its part, and the agent searches the file again for later runs. It does not trust a guest's list, which would be patched into other users' programs.

It is not free. These are medians from `benches/interleave.py`, of e129582 against 82a61bc, at a load of 80. The newer build also has [stand-ins](stand-ins.md), other mends and
a kernel profile that had not been retrained, so each is an upper bound.

| episode | before | after | ratio of speeds, and its range |
|---|---|---|---|
| 500 `exec`s of an empty C program | 0.64 s | 0.69 s | 0.93 (0.91 to 0.94) |
| the same with libm and libstdc++ | 1.80 s | 2.00 s | 0.90 (0.89 to 0.95) |
| ten million `floorl`s | 1.35 s | 1.31 s | 0.98 (0.97 to 1.06) |
| leases, on a new agent | 0.33 s | 0.36 s | 0.93 (0.78 to 1.04) |
| leases, 30 times on one agent | 8.49 s | 8.78 s | 0.96 (0.93 to 0.98) |
| Kubernetes eviction | 13.0 s | 13.2 s | 0.97 (0.96 to 0.99) |

In `perf` samples of the 30 runs, searching was about 0.1%. What an `exec` pays is presumably the copies of the marked pages: three of libc, and about ten more with libm and libstdc++.
Mapping pages that the agent had marked once would save those, and was not built.

## What is left

- `fxsave` and `xsave` store zero for the addresses on this CPU, so they needed nothing: 0 of 200 differed. But once x87 arithmetic has left only zeroes, `xsave`'s header
  bit for the x87 differed in 200 of 200. glibc's lazy binding does not ask for that part. A non-zero register from the start would cure it, as `xmm14` does for SSE,
  but every switch of threads would then save the x87, so it was not built.
- Generated code is [searched only in part](bugs/rdrand-spoils-replay-silently.md), and functions with neither table nor symbol are not. Two tests of what a difference looks like now hide their `rdrand` there.

## What is searched, and when

The search covers the functions that a file's `.eh_frame` section, its symbols or Go's table name, in static programs too. It takes about 1 ms for each
megabyte of code, off the cluster's clock, and an agent remembers what it has found. A large file with AES instructions may be a certified
library that hashes its own code, so its bytes are put back if it reads up to them. They change again when their page first runs, or runs again after the reader has passed it.

Code that a program generates or maps shared is never changed. When a thread first enters a page of it, Lockstep follows the direct jumps from there
within the page, and a telltale on the way makes the run not replayable. That is repeated after a process's first 1,000 to 2,000 calls and `mprotect`s.
All bytes of such a page are searched for `rdrand`, `rdseed`, `rdpid` and `rdpru` then too, before each of a process's first 100 stores to a page that has just run, and when it is unmapped or its process ends.
Stores are watched on at most 100 pages, and not on the first stack, in shared anonymous memory, or in a page with the bytes of `rdtsc`.

A telltale is missed in a large library with AES that has changed its code's protection, or has read a page that had run and not gone on upwards, or has read and run it by turns over 64 times.
