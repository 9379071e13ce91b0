# Process ids in namespaces, and who judges them

## The problem

A process id was one number, used as a key in 29 files. In a PID namespace a thread has a number at each level, and a program must see
only its own level's, in results, `siginfo`, socket credentials, locks, System V objects, terminals and `/proc`.

## The kernel keeps its numbers, and calls translate

| option | why not, or why |
|---|---|
| A `Pid` object in place of every number, as Linux has | Translation cannot be forgotten, but every table and comparison changes, and the notices and core files still want one plain number. |
| Plain ids, and two maps in each namespace | The least change. But a number must outlive its thread: a group's leader may be gone, and `GETPID` of a semaphore names a process that has been reaped. The maps would never know when to forget. |
| Plain ids inside, with a counted `Pid` that reserves the numbers | Chosen (2df3590), and the only one built. A group, a session, a message's credentials and a semaphore hold one. All else stays a `u32`, which in the initial namespace needs no translation. |

The price is that a new call can forget to translate, and would pass every test outside a namespace. `ns_pids.c` has a case for each way in
and out.

Linux keeps a namespace's first process waiting in its exit until the others are reaped. Here nothing waits: the process stays in its dying
state with no thread, and the last reaping makes it a zombie. So a power-off has no sleeper to wake.

Cloning into six new namespaces costs the same as a plain fork within the noise, 354 against 341 µs, since the host's fork is nearly all of it.

## Ids after a restart

The Nomad example failed now and then: a client exited with 137 just after its restart. A trace showed why. Nomad 1.6 sends `SIGKILL` to
the stored id of each plugin that it cannot reach (its issue 23969, since fixed). Each boot counted from 2 again, so the stored ids
began at 77 and the new client's threads had reached about 76. In the failed run, 77 was a thread that it had made 1 ms before.

The fault is Nomad's, and Linux allows it. But a real machine starts hundreds of processes before its services, and not the same number each
time, so there it should be a rare accident (a judgement, not measured). Here it was built into every restart, for every program that keeps a pid file.

| ids after a restart | |
|---|---|
| from 2 again | 5 of 20 runs failed |
| from a number drawn from the seed | Not built. It is closest to a real machine, but a hit is then too rare for a search to count on, and still fails a long batch now and then. |
| on from the last boot | Chosen. None of 60 runs failed. |

The command stays process 2, which the manual promises. The cost is that a power loss alone does not find such a fault.
A new PID namespace counts from 1 at each start, and does.

## Linux under QEMU as the judge

A user namespace would do for PID and mount tests, but it cannot write to control groups or load a device filter, and the tests must not
change the machine that runs them. So `guest/root/` runs on Debian's Linux 6.1 under software emulation, at about 6 s a test. QEMU's clock
counts instructions and skips idle time, so the tests of CPU shares and of a 3 s time-out do not depend on the host's load. That has a trap: a
test that hung sat there until it was killed from outside, so the machine now ends it by its own clock.

## Filters

Both interpreters are our own, in about 450 lines. The maintained `rbpf` runs eBPF without `std`, but was not tried: it has no classic BPF, and what is wanted here is
mostly Linux's rules for refusing a program, so that a run needs no checks.

Tests feed the same random programs to both kernels and compare what is accepted and computed. That found one wrong guess at once: Linux lets
a device filter read single bytes only of the context's first word.

containerd's filter is a list of 983 instructions. With one of that length, a `getppid` took:

| | ns |
|---|---|
| no filter | 52 |
| the filter run at every call (2d26120) | 2,841 |
| remembering each call that it allowed without reading an argument (50582b7) | 51 to 66 |

Linux works those out when a filter is loaded. Noting them on the first run needs no second interpreter.

The vDSO sometimes traps where Linux's would not, to let the scheduler in. Such a call skips the filters, or a filter that forbids
`clock_gettime` would strike at a moment that the program cannot see.

runc cannot attach a device filter until it has loaded a socket filter as a probe. So one of that type loads, if it reads nothing, and cannot
be attached.
