# Places as counts of calls

**kubeadm gained 1.05, where the aim was 1.3.** It has more splits than before, and its replays are exact by construction. Huge pages gained nothing on our hosts.

## The problem

A [place](places.md) was a digest of all that its process had written since the last one. On a Xeon, places and splits took 13 to 15% of a kubeadm episode, and an earlier trial gained
8 to 16% more from huge pages once guards were gone. Figures here are from nested EPYC VMs: a crowded one of family 26 with Linux 7.3, and where it says so, an idle one of family 25 with 6.18.
"kubeadm" is `helm.toml` with no fork, drawn out to 7m42s.

| what the host takes, in a plain program | |
|---|---|
| guarding 200 MiB: at first, and again after 40 MiB were written | 10 ms, 1.5 ms |
| writing 40 MiB through guards, lifted 64 KiB at a fault | 5.8 ms |
| the same with `userfaultfd`'s asynchronous protection, and a `PAGEMAP_SCAN` | 9.4 to 10 ms, and 0.6 ms |
| a step by the trap flag | 13 to 15 µs |
| setting a timer and cancelling it | 8 to 10 µs |
| first touch of 200 MiB: small pages; huge ones, in two runs | 93 to 108 ms; 350 and 7 ms |
| `MADV_COLLAPSE` of that, in two runs | 566 and 96 ms |
| `fork` with that: small pages; huge ones | 8.1 ms; 0.3 ms |

**The roofline.** Of 73 s that the members used in a run of 90 s, splits spent 7.3 s and vain looks for spins 1.2 s. 830 names hashed 17 GiB, and there were 96,000 steps. So with free
places the episode would gain about 1.12. The tries' timers, at 0.5 s, stay in any design. Budgets are shares of CPU time, so a cheaper place by itself only buys more splits.

## The options

| way | outcome |
|---|---|
| Soft-dirty bits | This host's kernel is built without them. |
| `userfaultfd` with `PAGEMAP_SCAN` | An ordinary user can have it, from Linux 6.7, but the sandbox forbids the call. Dense stores cost more than with guards, and the digest stays. Measured only as above. |
| Light names: registers, the pages that they point at, and 40 KiB of stack (abde81df) | 1.00 over counts, in 12 runs on the idle VM. Used for dear splits only, its one replay was exact, where all seven of an earlier trial had differed. But it proves nothing: a loop that counts in a distant word matches too early. |
| A replay that tries each matching visit | Argued only. A wrong visit shows only when another thread has acted on it, so each try is a replay of the cluster, and a tight loop has thousands of matches. Replicas would pay that too. |
| **A count of visits to a few patched calls** (0e31de54) | Kept. |

A dear place that meets no counted call within 0.1 ms, or 1 ms for a long leg, is named as before, and four calls from its stack are patched. The leg logs that, so a replay has the same patches and only sets the count.
It needs no comparator, guards or undo. In a loop the thread goes on to a breakpoint where the timer met it, so it can still stand at any instruction. A call that comes oftener than every 50 ns loses its patch.

The price is that a run's own code is changed, which [was rejected before](splits-and-spins.md#races). Wires now take patches back from a checksum. A function that reads only itself meets no wire,
so mappings with under 2 MiB of code are left alone. Generated code is never counted, so Java gains nothing.

**Steps** were then the largest cost. The trap flag's exception leaves the VM, and `int3` does not. So common instructions run from a copy (3c54c046), which serves 96% of the steps.

## What each change gains

By `interleave.py`, with switches in one build. Each is the median and range of four races.

| kubeadm | counts | copied steps | both | both, and ten new calls at a miss |
|---|---|---|---|---|
| gain | 1.04 (1.03 to 1.06) | 1.02 (1.01 to 1.03) | **1.05** (1.04 to 1.08) | 1.06 (1.03 to 1.09), not kept |

Before the next section's two fixes, both gained 1.10 on kubeadm in two races, 1.02 on the busy database in two, and 1.01 on etcd in four. On the idle VM, with all 32 cores in use, a kubeadm
episode of 3m12s gained 1.05 in 12 runs, all of it from counts. Splits are only 3% of the database's time and of etcd's.

| one run each, with one seed | splits at a place | splits by steps | names | GiB hashed | guards' faults | steps by the trap flag |
|---|---|---|---|---|---|---|
| before | 546 | 935 | 674 | 12.0 | 60,371 | 79,300 |
| now | 723 | 1,264 | 425 | 5.3 | 28,293 | 3,603 |

The budgets are charged for what is saved, and a little less, so that splits are no fewer.

## What went wrong

All tests passed at 1.10. But two Python processes with heaps of 64 MiB, and a window of 30 µs, had 136 races in 40 runs where they had had 365.

- **We blamed the price.** A counted place was charged half of what a name would cost, and with old guards that is the whole heap. The saving is now measured, by guarding again at the 1st, 6th, 36th and later places (a424953a). That gave 147.
- **It was the place.** The window's own calls were too frequent to count, so each split slid to the clock reading after it. In kubeadm too, two thirds of the waits that did not come back to their instruction took over 30 µs.
  A split for a race is now named unless the process's waits mostly come back or end within 10 µs (64baeb76). With that, kubeadm hashes 5.3 GiB and not 2.7.

| runs with a race | C threads | C, one CPU | C `count++` | Go | Go, brief | Java | Python threads | Python processes | brief | large | large and brief |
|---|---|---|---|---|---|---|---|---|---|---|---|
| of | 40 | 40 | 250 | 40 | 250 | 40 | 40 | 40 | 40 | 100 | 100 |
| 83765b94 | 40 | 25 | 230 | 40 | 102 | 34 | 27 | 40 | 11 | 95 | 37 |
| with counts | 39 | 26 | 221 | 40 | 107 | 36 | 28 | 40 | 25 | 98 | 49 |

Only the last two columns, with heaps of 64 MiB, are from after 64baeb76. The large one had 797 races before, and 846 now. No test in the suite holds that rate.
A window with no counted call can still be passed over in a large process whose other waits succeed.

## Huge pages

All are in abde81df, but for the kernel's code. Gains are over counts alone, with few guards left.

| what is huge | kubeadm of 3m12s, idle VM, 12 runs | interleaved, crowded VM |
|---|---|---|
| heaps, at the first fault | 1.01 | 1.04 in two races of that |
| heaps, collapsed once three quarters full | 1.00 | 0.95 in two races of kubeadm |
| programs' code and constants | 0.99 | |
| those two and the kernel's heap | 1.00 | 0.96, likewise |
| the kernel's heap, on the busy database | (1.05, in 8 runs) | 1.03, and 0.99 in two more races; 0.96 on Sentinel |
| the kernel's code | | 0.98 on the database and etcd, and 0.96 on Sentinel |

They were there: the API server had 188 of its 200 MiB in them, and 82 MiB of its file. We guess that the VM's own host has small pages, so that the TLB gains nothing. We could not see that, and had no Xeon.
The earlier 8 to 16% left out the time to collapse. Huge pages would also end the rule that a fault brings one page, on which memory limits rest, and the kernel's heap took up to 8 MiB a member.
So the sandbox still forbids them. [Forks of clusters were timed later](cost-of-memory.md#huge-pages), which also corrects that guess.

## What is left

Shares of `helm.toml`, from before 64baeb76:

| | share | why it stays |
|---|---|---|
| page faults | 5.5% | Faulting pages in together saved at most a quarter in the plain program. |
| `mprotect` | 2.2% | Guards for the names that are left, and patches. |
| listing pages for memory limits | 1.5% | Skipping runs that cannot have changed took a listing from about 230 µs to 170, or 0.2% of the episode. That was dropped. |
| timers and their signals | about 1% | One try in a hundred ends at a place. Skipping those that look vain would change which bursts are split. |

## How a replay finds a place

Where that digest would cover several megabytes, the thread first runs on for up to 2 ms, to a place that needs none:

| place | how it is found |
|---|---|
| a count of calls | In a program or library with 2 MiB of code, the run patches a few `call` instructions that it has seen on the stack, so that they count. The replay has the same patches, and runs to the same count. A call that comes every 50 ns or oftener loses its patch. |
| a first store | It is to a page that the thread cannot have written since its last system call or place. The replay protects that page. |

- A loop that reads its own code would see that patch, and miss its place. The replay then undoes the burst, and runs that page from a translated copy.
  Each way into it from other code costs a trap, so the copy grows to cover up to 16 pages that the loop runs. One that runs more can take thousands of times as long.
- A burst that writes over 1 GiB runs from such a copy too, about ten times slower. So does one that writes over 32 MiB, where that has cost less than undos.
- A thread that was stopped after a count of instructions, or in a [spin](../docs/internals/time.md#several-cpus) whose state repeats, needs no place.
- A replayed loop takes from as long as its run to three times as long, if its rounds are of a cycle or two.
- A replay that does not come to a place stops there, with exit code 3.
- Hosts may differ in their vector registers, such as AVX-512. `xgetbv` and `xsave` show those, and glibc and the JVM leave the results in
  memory. On such a host a replay takes the visit whose registers agree and whose memory differs least. That makes its loops several times
  slower, and the member has a notice. If two visits are equally near, or the process has over 10,000 mappings or a writable one of over 64 GiB, the replay stops with exit code 3: use a host like the run's.
- A paused replay has each thread at a recorded place. So in a core file, a loop that nothing else waited for may be ahead of the clock by
  a second of computing, or by more if it writes tens of megabytes.
