# Faults that orchestrators meet

**Problem.** A model that used Lockstep as Jepsen's and Chaos Mesh's users would was refused a blank disk, flipped bits, a date that goes back and a graceful stop.
Reads never failed, and a program that fenced its own machine went on running. For an upgrade it served a shell with `nc` on each machine.

Unless a row says otherwise, the options below were weighed on paper and not built.

## Disks

| question | choice | what lost, and why |
|---|---|---|
| Does `fail` fail reads too, and `flush` slow them? | New keys | Old files would change their verdicts. |
| Is a stalled request in flight? | No, it waits before the disk, as under `dmsetup suspend` | `flush = "1h"` is in flight, so no warp passes it, and an hour's stall takes an hour. |
| Where do bits flip? | In data, without holes or a long tail of zeroes | Anywhere in the file: etcd makes its log at 64 MB, so a flip would miss its few kB of records, and count as survived. |
| When does a program see a flip? | At once, as if the page had just been read again | At its next eviction: guests evict nothing by themselves, and each page would need a second copy. |
| Whose chance? | The agent's, or the fault's own `seed` | The kernel's: it is not seeded anew at a fork while its member is off, so all branches would flip the same bit. A drawn fault has a seed, so that a shrink can move it. |
| `wipe` of a member that is on | A power cycle | To leave it off needs an undoing, and makes the usual case two faults. |

A fault of reads on a member whose files are all cached does nothing, on Linux too. So the kernel reports the first read and the first write after each change,
and a fault that no request met is a miss. That paid at once: the first form of `etcd-stall.toml` only renewed leases, which etcd does not write down.
Its search ended with "469 met no fault", where it would have had 469 passes. The three older keys keep their old rule.

[Mappings' loads meet no fault.](bugs/mapped-loads-meet-no-disk-fault.md)

Linux under QEMU judges a cut by what `truncate` shows through descriptors and mappings. It has nothing to judge of a `wipe`, after which a member only boots, so a test compares that boot with its first.

## A drawn fault that finds nothing

A sweep cannot know whether a member has a file by then, or reads its disk. At first such a branch passed, with a notice.

| option | against |
|---|---|
| It is `incomplete`, as with a file's own fault. | A healthy sweep would fail by chance. |
| Draw again until the fault acts. | A seed would no longer name its faults, and a wrong path would never end. |
| A sixth outcome. | Every program that reads reports would take it for a failure. |
| Count it apart only if none of its faults acted, as a search did. | A `corrupt` that found no file, and then a `restart`, would count as survived. |
| **Count it apart if it missed any.** | Chosen. Branches with dozens of faults are seldom whole. |

Its outcome stays `pass`, and a batch's `passed` includes it, since programs compare that with `episodes`. Only faults that need a process, a file, a request or a packet are missed. A `kill` of a member that is off has what it wanted.

## A shrink that depended on the load

A test expected a `corrupt` and then a `reboot`, and once got three faults on a crowded machine. That run was not kept, and 150 more with its seed all gave two. Of 119 other seeds, one gave the `reboot` first:
the search had aimed the damage at the 2 ms between a boot and its look at the log. Which failure a search hears of first depends on the load, and one that needs so short a moment can also need an earlier boot, which changes the later one's skew.
That is the likely cause, and such a shrink is right, since no single fault can go. The test's sweep now keeps its faults 1 s apart, and it expects the same two. Another model agreed that this is as strict.

## The date

It is `cluster time + offset + drift × time since the last change`, in one type that the agent and the kernel share. The agent's copy is the hardware clock, and the kernel's also has what
`date -s` did. Timers for a date used to be kept in cluster time and moved at each step. They now keep their date, which removed the code for periods before time zero.

| how the vDSO drifts | cost |
|---|---|
| It makes a system call while there is a drift | A reading would take 100 ns and not 20, and filters and traces would see it. |
| The kernel steps the offset at each tick | Timers, and so warps, and a slow date would go backwards. |
| **It multiplies** | One comparison and one jump in every reading. |

The first form put those instructions before the vDSO's trap. That moved a two-byte jump, which is written as bytes, out of its reach, and the assembler said nothing.
Python then crashed in 5 and 8 of 200 starts on a crowded machine, and in one of 268 tests. The jump now fails to assemble if it is too far, and 200 of 200 passed.

Linux under QEMU corrected one guess: a spent `timerfd` shows time left again once the date has stepped back before it. We had thought that it cannot judge drift, since its monotonic clock drifts too. But its raw one does not, so `time_drift.c` changes its tick.

## Going off

The kernel switches itself off, and then tells the agent, which takes one latency to tell all parts. To ask for a `restart` fault instead would let a fenced member run for up to 10 ms more.
A fault that cuts the power within that time overtakes the news. `reboot` undoes a drawn `shutdown`, since a `restart` could cut a slow one short.

`TERM` goes to every process, as most commands are a shell with the server beneath. A pod's first process ignores it by default, so a node's shutdown takes its whole `grace`.
At first the member went off as soon as its disk was flushed, and a last answer of 500 kB never arrived. It now waits for up to 5 s while a connection has bytes to send.

## Commands in other members

| way | why not |
|---|---|
| A hidden port on the network | Partitions and netfilter would need exceptions, and captures would show it. |
| The agent as a caller, with `lockstep exec`'s channel | Its bytes have no cluster time, so the run could not be replayed. |
| **That channel between two kernels, carried at stops** | Each batch stops the whole cluster. One is on its way at a time, of up to 256 KiB. |

The program is three system calls, so it needs no library, and Python's `exec` runs it too.

## Zones and `include`

A zone's latency is a link that is set from the start, and faults add to it. As faults at time zero, a `link` would have replaced it, and each report would have listed hundreds.
A sweep by zone draws for a zone's first member, and a span names the others, so that a shrink drops them together. An action with several members would have changed every kind's module.

Included files are joined as TOML tables before anything is read from them, so a new key needs no code for that. Each is parsed at its own offset, by which a value tells its file, for messages and for relative paths.

## What was measured

All of this ran on three crowded cores.

| hunt | found after | shrunk to | replays |
|---|---|---|---|
| `nats-bits.toml` | 5 branches | four bits on one server | yes |
| `etcd-stall.toml` | 14 branches | one stall of 12 s | yes |
| `redis-date.toml` | 4 branches | a step back on one master, and a shutdown of another | yes |

Each matches its published report by its faults and its symptom. None was repeated on plain Linux.

| example | runs, all of which passed | of those, at 159198b6 | boots |
|---|---|---|---|
| `replace.toml` | 57 | 0 | 3 |
| `zones.toml` | 100 | 50 | 53 |
| `upgrade.toml` | 60 | 38 | 13 |

The aim was 100 of each. A run takes a minute or more of a core, and both series were stopped for time, the second with three upgrades under way. Its upgrades repeat the file's four draws of faults. One command of the upgrade's stopped after one run, with a missing file, as its cache folder was deleted under it. With a registry member, a run after an edit of the image took 13 s, where the first took 185 s.

**A model that had not written them** gave each of the eleven new actions to a program that notices it: from a file, a guest, the command, HTTP, Python, a sweep and a search. A caller's went through a fork or a saved file.
Each failed as it should and replayed, and each search shrank to one fault. Sixty branches of 20 overlapping faults broke no kernel. Four of those, and a cluster with chrony, kept their digests through six moves each.
It found [one bug](bugs/corrupt-misses-the-volume-of-a-service-that-is-off.md). A `disk` fault with several keys counts as met once any of them is.

**The cost to other episodes,** by `benches/interleave.py`, as the speed of 69d981c7 over that of 60a10b8a:

| episode | median (range) |
|---|---|
| ten million clock readings | 0.99 (0.93 to 1.04) |
| 300,000 flushes | 0.93 (0.88 to 0.96) |
| flushes, sleeps and readings in turn | 0.93 (0.89 to 1.00) |
| three etcd members lose power | 0.96 (0.93 to 1.05) |

A flush gained only a few comparisons, so the likely cause is the kernel's profile, which no longer fitted the changed functions. A later build with a new profile gave 0.99 (0.95 to 1.02) for the flushes.
That has other changes too, so it does not prove the cause.
