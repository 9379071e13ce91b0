# Charging memory before it is given, and choosing a victim at the limit

## The problem

At 0ff946fc nine scripts showed a wrong kill, a missing kill or a delay of the wrong process. All had one cause: limits were judged after the pages had been taken.
Two judges did that, the kernel for groups and the agent for the member, the second only after 10 ms of running. Shared pages outlive their writer, so `mm/overshoot.rs`
guessed how many to excuse. Growth went to whoever called next, and a whole file to its first writer. Three fixes of those guesses had each been broken by the next tester.

## The rule

Memory that can outlive a process is charged before it is given, and a kill goes by the sizes at which the limit was reached.
[The internals](../docs/internals/kernel.md#how-limits-on-memory-are-judged) say how. These are the choices within it.

| question | chosen | rejected, on paper |
|---|---|---|
| How finely is shared memory charged? | By the page, with a 32nd ahead for a process that goes in order. The count is then the kernel's own, and the same on every host. | By blocks of 64 KiB. Charging a whole block kills a sparse table 16 times too soon. Charging its real pages lets a program touch each block once and then fill them all unjudged. |
| Whose growth is it? | A group is looked at whenever another process is about to run, so only one can have grown. The look leaves no trace, and the kill comes at the next point that a replay has too. | Keeping each process's growth since the last measurement, and scaling it back. The host decides when that was, so with free computing a seed would no longer name the victim. |
| When is the member's cap judged? | Before every call, as a group's was. | Only before it idles, unmaps or exits. A program could then still print or send its success first. |
| What about a loop that only reads the clock? | It is judged at the reading where its slice ends, which traps in every run. | At any reading that traps. That depends on the host's ticks. |
| When is a second victim chosen? | Once the first has ended, as on Linux. Its files, buffers and tables are then really free. | Working out what it will free. That needs every holder of every file and socket. [Copies](#copies-and-their-victims) were the hard case. |
| How do survivors get room after a writer is killed at the limit? | Lasting memory stops 192 KiB and a 512th short, about what Linux charges for the victim's stack and page tables. | Nothing. A parent's next page would then kill it, where Linux has freed those tables. |

The agent's count, its order to kill, the reports of buffers and the recording's list of kills are gone. So a seed now names a run with a kill for the member's `memory` too.
The host's tick still stops a free burst that has taken twice the member's memory, or a loop with no call would take all of the host's.

## Wrong guesses

The first version took all of a process's excess off its size. `memory::a_vast_reservation_changes_no_count` then killed a parent for its child's copies: a copy after a `fork` takes memory, and adds nothing to a size.
Now at most the pages that it has gained since its last fork come off. If it has done both, the order is unknown. To know it would take a listing at every call.

It also let a fault have its pages while a victim was dying, and counted on the next entry to stop it. But an entry waits only past the limit itself, so a filler could use up the survivors' room.
Now such a fault gets one page, and its thread waits for the victim.

And it charged pages ahead of a process that was only using what another had filled. At the limit, that killed it. The 313th drawn program found this. Now only a process that needs a new page is given more.

## The test

`cgroup_victims.c` draws programs of two to four workers. They take private memory, shared memory and a tmpfs's, by stores, by one call or by `madvise`, and a model charges page by page.
A step is not drawn if 2 MiB could change its victims. Linux 6.1 in QEMU agreed with the model on all 16 programs that it is given, and guests do on 60, under a group's limit and a member's, with both kinds of computing.
0ff946fc fails at the second program under a group's limit, and at the fourth under a member's.
In one longer run, 700 programs agreed under a member's limit, and the first 460 under a group's. The next fills the room that a victim left to the last page, under both of the model's limits, so it is a tie that the model does not see.

## What it costs

Release builds took turns on one core of an idle EPYC VM, three runs each. These are real seconds, in which the core was busy throughout: the median, and the range.
The first run of the new build was slow in every row, and is left in.

| | 0ff946fc | with the rule | ratio |
|---|---|---|---|
| PostgreSQL: `initdb`, loading 150 MB and 10,000 transactions | 9.2 (8.7 to 9.3) | 10.1 (9.7 to 10.3) | 1.10 |
| the same in a member of 256 MiB | 8.5 (8.5 to 8.9) | 9.8 (9.3 to 12.3) | 1.15 |
| 1,000 transactions, with a new backend for each | 16.5 (14.2 to 17.5) | 15.8 (15.2 to 18.6) | 0.96 |
| kubeadm's first 60 s, with three nodes | 20.5 (19.2 to 20.7) | 21.6 (19.4 to 31.6) | 1.05 |
| a call with free computing, in ns | 74 (73 to 75) | 95 (94 to 109) | 1.28 |
| the same under a `memory.max` of 256 MiB | 111 (111 to 114) | 123 (117 to 219) | 1.11 |
| a fork, exit and wait, in µs | 1,026 (1,018 to 1,051) | 1,011 (983 to 1,083) | 0.99 |

The first row takes about 10,000 more faults, 18,000 more calls of `mprotect` and 23,000 more of the host's own faults. A tenth for the program that uses shared memory most was not too dear,
so the fallback was not built: to call a run `incomplete` when a kill leaves its survivors over the limit.
In those runs PostgreSQL's cluster time rose by as much, so the opening of pages has since been taken off the guest's clock.

## What a tester found

A model that had written none of this compared f4ba2c76 with 0ff946fc and with Linux, on a crowded machine and with a debug build.

- **One regression in kills:** [a call that a tmpfs refuses](bugs/refused-write-to-a-tmpfs-kills-for-memory.md) still asked for room.
- **The model's tie was in the tests too.** The fourth program ended a step exactly at the limit, so a few pages of tables decided it, on Linux as well. Such a step is now not drawn, which changes no other of the 61 programs.
  With that, 700 programs agree under a group's limit, and 700 under a member's with free computing.
- **[Scattered shared memory](#scattered-shared-memory) was slow.** Past 12,000 separate runs a process's mapping was closed and opened again and again. 200,000 stores to 30,000 places took 1.2 s of cluster time, where 0ff946fc took 0.16 s.
  A dense table of 256 MiB that is filled at random gets over it, since its runs join: 1.0 s against 0.47 s.
- **A `sendfile` or a `read` could still [die with its victim](#copies-and-their-victims),** if that held memory files. So it did at 0ff946fc.
- A `siglongjmp` out of a handler does escape the rest of a delay. By reading, Linux would have left the rest of those stores undone, and so not have delayed for them either.

These held. PostgreSQL, Redis's forks, Java, Go, Node and Python's `multiprocessing` lived or died as at 0ff946fc, far from their `memory` and near it, with both kinds of computing, and their replays were exact.
PostgreSQL beside a pool of Python's workers was forked and replayed, and gave the same digests from a snapshot.
Futexes, signal stacks, thread stacks, code, `mremap`, `mincore` and short reads into a vast buffer all work in shared memory that is still absent.
Results of 0ff946fc open in `logs`, `explain` and `timeline`, and a replay of one is refused with the two versions' names.

## Copies and their victims

A copy runs under the kernel's borrows, so it cannot wait. At 59f76a03 it chose a second victim at once, and counted nothing of the first one's files as freed.

| option | verdict |
|---|---|
| Work out which files only the victim holds | No. Descriptors, mappings, sockets in flight and loops of those all hold files. |
| Let every copy take its pages, and wait afterwards | Not alone. One `read` can take 2 GiB, which would outlive the reader and kill its survivors. |
| Stop the copy short | No. A short read of a file, or half a datagram, is another wrong answer. |
| Open the pages first where the length is known, and wait between pieces | Chosen for files, devices and `getrandom`. `sendfile` and `splice` could always wait, and only did not. |

A copy from a pipe or a socket does take its pages and wait afterwards, since a buffer bounds it. What is left is a read of over 192 KiB from one of those, in a group with files in memory, whose victim frees less than the read took. That can cost another victim. It was argued, and not seen.

## Scattered shared memory

The host allows a process about 65,000 mappings, so no design that protects each unused page with `mprotect` can hold more than about 30,000 runs. All but the last of these were weighed on paper.

| option | verdict |
|---|---|
| A higher line, or closing only some runs | It moves the line. |
| Take the faults off the clock exactly | A fault costs microseconds and varies by as much, and the store that it serves costs nanoseconds. |
| Guard markers (`MADV_GUARD_INSTALL`), which cut no mapping | Exact, but shared memory takes them only from Linux 6.15. A recording or a snapshot could not go to an older host. |
| Charge the gaps too, as huge pages would | Figures and kills would be wrong by up to the whole mapping. |
| Open it whole, and find its pages afterwards | Chosen, for charged computing. |

The last is 0ff946fc's way, which cannot say who had how much when the limit was reached. It guessed, and this does not: a kill in such a group makes the run `incomplete`.
Free computing keeps the exact way, since its faults cost only real time, and its figures must be the same on every host. That is also how a user gets the kill judged.
