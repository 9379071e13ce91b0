# Where a new program is loaded

Each guest address space is a host process, and a guest's `execve` never execs on the host. So the new program needs a host
process with nothing in it. There are two ways to get one.

1. **Always a blank one.** Fork the monitor, which maps no program, load the program there, and move the thread over. Any
   failure leaves the old program whole, and there is one path for every case. This was built first; the parent of `e13da4c`
   is the last commit with it alone.
2. **Reuse the old one** when no other thread shares it: unmap everything and load in place. A failure after the unmapping
   must kill the process, as it does on Linux. A `vfork` child and a threaded program still need the first way.

The guess was that the second would gain under a tenth, since the old memory must be torn down either way and the dynamic
linker's work is the same. It gained more. These are the medians of `benches/processes.py`, in three alternating runs of
release builds on a shared 32-vCPU Xeon VM under other load:

| | fork, exec and wait | `posix_spawn` and wait |
|---|---|---|
| always a blank process | 1,118, 1,100, 1,155 µs | 904, 861, 915 µs |
| reuse | 972, 926, 919 µs | 883, 841, 836 µs |
| plain Linux | 869, 691, 661 µs | 1,275, 626, 600 µs |

`posix_spawn` takes the same path in both, so its column shows the noise. Reuse stays: it is 16% faster for shells, for
about twenty lines.

## What damaged programs showed

The header parser is a pure function with a property test, and that test passed at once. Running damaged copies of real
programs in a guest then failed a cluster: the parser checked that the entry point was a user address, but the kernel lives
at user addresses too. The entry must now lie within the program's own segments.

The next failure was the test's own. It also overwrote a relocation just past the headers, and the program then called into
the kernel by itself, which the design allows to fail that cluster. The test now damages only what the loader reads.

## Where the kernel lives

The kernel was first linked at `0x600000000000`, which looked unused. A trial of everyday tools found that it is exactly where
GCC 12's AddressSanitizer puts its heap, so every such program died at start. The kernel moved to `0x7ef000000000`
(`5356214`), where ThreadSanitizer also accepts the mappings below it. LeakSanitizer, which is on by default, holds each
thread with `ptrace` to read its registers, so that part of `ptrace` exists and no more.

## Short-lived processes

We expected `exec` to dominate the Sentinel, leases and Patroni episodes. In profiles of them the host's `clone` had 0.9% of leases and 2.5% of Patroni, and
under 0.4% of Sentinel. Half of leases is Python's own code. Scripts are another matter, and two changes helped them:

- **Traps are counted for each space.** One table for the member had each new process patch about six call sites that it would never use again,
  at two `mprotect` calls and a copied page each.
- **One emptied host process is kept** for the next `vfork` and `exec`, once a member has spawned a few.

Medians of 5 alternating runs on one core of a loaded AMD EPYC VM:

| | 3e5d2b2 | before these, with `cpuid` trapped | with both |
|---|---|---|---|
| a shell runs `/bin/true` and a subshell, 1,500 times | 2.11 s | 2.48 s | 1.84 s |
| Python calls `posix_spawn` 2,000 times | 2.02 s | 2.41 s | 1.52 s |

The largest cost left is glibc's dynamic linker, which runs `cpuid` about 35 times. Each is an exit from the host's VM and then a signal, and they
were 18% of the first row. A patch would cost each process about as much as it saves, unless patched pages were shared between processes. That was not built.
