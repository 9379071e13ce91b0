# The same episodes on Linux and in Lockstep

**The two differences that this left open are [mended](splits-and-spins.md).** [A second comparison](#after-splits-and-spins) tried that mend.

## The problem

A verdict must be one that separate Linux machines could give. The models of time, TCP, netfilter and the disk had each been checked with their
authors' own cases. These episodes were written afterwards, from the manual alone, mostly with programs that no test used.

## Method

Each member's shell command was the same on both sides. Lockstep was at 824cb9c or a few commits later, and ran each episode two or three times.

- **Networks, firewalls and pauses:** Debian's Linux 6.1 under QEMU, once each, on a clock that counts instructions. Each member had a network namespace, on a bridge
  with netem and one segment to a packet. That CPU is slower, so Linux's later steps come up to 4 s later.
- **Threads:** this machine's own kernel in real time, three times each, on as many cores as `cpus`. Its load was 70 to 270, on 32 cores.
- **Power losses:** ext4 under QEMU in real time, reset with no flush about 10 s after the writes. Lockstep had 20 seeds.

## What differed

| episode | Linux | Lockstep | now |
|---|---|---|---|
| 12 `curl`s at a `REJECT` rule, 0.5 s allowed | fail: 4 time out | pass | the same 4 time out |
| 20 datagrams to a closed port | fail: 11 get silence | pass | the same 11 |
| `SIGSTOP` for 100 s in `epoll_wait`, or in `recv` with a timeout | `EINTR` | timed out | `EINTR` |
| the same in a `select` of 5 s | ends at 105 s | at 101 s | at 105 s |
| 20 MB through `-m statistic` dropping 5%, 10 ms round trip | 36 s, or 26 s with offload | 7 to 11 s | 33 to 36 s |
| two threads check and then set, with some 30 µs between, 3,000 times, 2 CPUs | fail: 4 to 33 races | pass: none | **not mended** |
| two threads spin on a flag, 4,000 hand-overs in 5 s, 4 CPUs | pass in 2 of 3: 0.1 and 0.4 s | fail: about 1,750 | **not mended** |

The manual had listed the missing limit on ICMP errors as a mere difference. It changes verdicts, so it was built. The dropping rule had met a whole window as one batch;
such a rule now has batches cut. Other rules do not, since kube-proxy draws with `statistic` too, and would pay for every segment.

The last two come from preempting only bursts of 2 ms or more, at the host's tick. [The time page](../docs/internals/time.md#several-cpus) now states both. A way to try, only argued:
when a tick meets a short burst whose sibling could run, name a place at a seeded rate. That would show such a race about as often as one CPU does.

## What agreed

| episode | verdict | Linux | Lockstep |
|---|---|---|---|
| nginx `sendfile`, 3 MB at 2 Mbit/s | pass | 12.7 s | 12.6 s |
| nginx with a 5 s `send_timeout`, 1 Mbit/s | pass | 25.1 s | 24.9 s |
| nginx, 100 ms round trip, 4% loss, 8 s allowed | fail | 0.7 MB | 0.7 to 1.2 MB |
| nginx, one of two ports cut | fail | only that one | the same |
| a request beside a download at 1 Mbit/s, 0.3 s allowed | fail | ping 1.2 s | 1.4 s |
| rsync at 4 Mbit/s through a 10 s partition | pass | done at 29.1 s | 26.6 s |
| Redis subscriber that never reads | fail | dropped after 116 messages | 124 |
| Redis keep-alive finds a cut-off subscriber | pass | at 14 s | 14 s |
| HAProxy before a stopped memcached | fail | second call | the same |
| memcached with duplicates and 20 ms of jitter | pass | 3.2 s | 2.1 s |
| stateful firewall, 2% loss, jitter | pass | 3.2 s | 2.0 to 3.4 s |
| a connection idles past its conntrack entry | fail | third call hangs | the same |
| `limit rate` on SYNs | fail | 5 of 25 | 5 |
| `REJECT` on an open connection for 8 s | pass | it goes on | the same |
| DNAT and masquerade, 1% loss | pass | 4.7 s | 4.9 to 6.5 s |
| NAT rule flushed, and later conntrack | fail | reset after 6 calls | the same |
| full conntrack table; 20 local ports | fail; fail | 20 of 30 | 20 |
| `tcp_retries2 = 5` in a partition | fail | at 23.9 s | 20.1 s |
| a lock-free pair read torn | fail | 98 to 99% | 93 to 100% |
| unlocked counter, 100 million each | fail | 71 to 75% lost | 69 to 72% |
| unlocked counter, 1 million each | pass | none lost, on the loaded host | none |
| Go's concurrent map writes | fail | caught | caught |
| four threads on a spin lock | pass | 0.3 to 0.5 s | 0.03 to 0.04 s |
| Node ends a busy worker and a runaway regex | pass | both | both |
| four SQLite writers, with no busy timeout; with one | fail; pass | 32 to 36 of 160; all | 57 to 65; all |
| a shell counter with no lock, 1 and 2 CPUs; under `flock` | fail; fail; pass | 1 to 26 of 180; all | 3 to 155; all |
| `xz -T4` under `timeout 0.3` | fail | killed | killed |
| power loss: SQLite `extra`; WAL `full`; git with `core.fsync`; rsync over a file | pass, each | whole | 20 of 20 |
| power loss: SQLite `off` | either | whole 2 times, malformed once | whole 8, malformed 6, empty 6 |
| power loss: git's defaults | fail | empty object, twice | 15 of 20 |
| power loss: `tar x` | either | whole, 3 times | whole 11, empty 8, cut 1 |

These only measured:

| | Linux | Lockstep |
|---|---|---|
| 30 outcomes of `DROP` and four `REJECT`s; backlogs and resets; `conntrack -L`; a set with timeouts; `recent`; dropping large packets | | all the same |
| connect and call at 10% loss: median, 80th, 90th percentile | 0.04, 0.52, 1.06 s | 0.04, 0.49, 1.04 s |
| calls at 10% loss: median, 87th, 99th | 0.02, 0.25, 0.71 s | 0.02, 0.25, 0.7 to 0.9 s |
| 500 kB echoes at 100 ms: first, next, after 5 s idle | 0.7, 0.2, 0.6 s | 0.6, 0.2, 0.6 s |
| sent to a peer that never reads | 218 kB | 413 to 453 kB |
| datagrams that a socket holds, of 100, 1,400 and 4,000 bytes | 278, 93, 31 | 246, 99, 45 |
| a connect behind a UDP flood at 1 Mbit/s | 8.3 s | 12.0 s |
| two busy loops under `cpu.max` of 20% for 5 s | 1.02 s, throttled 51 times | 1.01 s, 50 |

One script was itself racy: `socat` writing to `echo`, which may have ended. It lost answers in Lockstep's three runs and not in QEMU's one.

## Two leads

**RabbitMQ's `noproc` is RabbitMQ's own.** After a power loss and a restart within 5 s, 3.10.8 on Erlang 25 never finished booting in 3 of 4 branches. It waits in `global:sync`, and
its workaround sends messages that this Erlang logs as unexpected. On Linux in real time, with namespaces and a link that went silent before the kill, 2 of 9 such restarts
stuck in the same workaround, and the driver's messages were refused as they are here.

**The JVM's `SIGSEGV` on `hsperfdata` did not come back.** 16 branches of a JVM that updated it every 10 ms had four freezes each, of up to 42 s, and two were replayed. 40 branches of a C program had the
same: three computing threads and a handler stored to a shared file, beside `fsync`, `msync`, `fork`, `mprotect` and `fadvise`. All passed.

## Bad input

| input | tried | found |
|---|---|---|
| a recording's measurements, under a true checksum | 150, and 900 after the mend | A probe of a register that does not exist made the kernel panic. Places are now checked. |
| settings, with traffic and IPC between | 13,500 writes | nothing |
| TCP options on live connections | 8,000 connections | nothing |
| `sock_diag`; `keyctl`; mounts with `mount_setattr`; affinities with `cpuset` | 200,000; 120,000; 60,000; 6,000 | nothing |
| assertion lines | 6,000 | nothing. A history that cannot be read ended both its runs at once, as `incomplete` |
| the new episode keys | 37 values, and 25 forms of one file | Each refusal named its cause. |
| histories with extreme times and odd values | 1,500 | nothing. The one impossible read was found in each run |
| `follow` with `**`, over links that lead back to their own folder, while names change | 3 runs | No panic, and a notice. But 0.4 s of cluster time took the whole real limit of 40 s. Left as it is. |

About 160 probes of settings, keys, `ss`, TCP options, `mount_setattr` and affinities were compared with Linux 6.1. Mended: numbers in hexadecimal and octal, `kernel.panic = -1`, the rights of a user's
keyrings, reserved keyring names, and two fields of `TCP_INFO`. Left, since they are refused or only read back: `keyctl chown`, `/proc/keys`, `mpol`, thin-stream options,
`TCP_INQ`, the timers and memory in `ss`, `ss -K`, and some bounds that are looser than Linux's.

## After splits and spins

34 more episodes were written by someone who had read the new code and written none of it. 14 were meant to fail. Linux was this machine's own kernel, three or six times each, on as many cores
as `cpus`, at a load of 60 to 90. Its members talked over loopback with no delay. Lockstep was f983824, five times each unless a row says otherwise.

| episode | Linux | Lockstep | now |
|---|---|---|---|
| one server polls three clients' words in turn, 3,000 hand-overs in 1 s | pass: 2 to 24 ms | fail: 4 s, just before f983824 | pass: 13 to 17 ms |
| a loop of fixed length branches on a word that a thread flips every 200 µs, over the same loop alone | 0.99 to 1.3 | 0.53 to 0.59 | 0.93 to 1.00, since 2b3eaec |
| a CLH lock whose four waiters back off in an inner loop, 8,000 times in 1 s | pass: 6 to 14 ms | of 3, one pass, one fail at 5.5 s, and one cut off after 90 s of real time | [mended for short back-offs](splits-and-spins.md#brief-programs-and-back-offs), in a like episode |
| four goroutines append to one slice, for 0.1 s, mostly asleep | fail: 148 to 168 lost | 3 of 100 fail | 35 of 100, in a like episode |
| three Python processes add to a `Value` with no lock, mostly asleep | 4 of 6 fail | 0 of 100 fail | 23 of 100, in a like episode |

The first has a state that repeats, but a brief look gave up after two rounds with new addresses. The second kept its verdict only because its bound was a half: each flip
took the loop down its other path, which counted as leaving a spin. Its first test, with a flip every 200 µs, read 1.0 to 1.3 on the faulty build, and we did not find why. A flip every 1 ms shows it.

The last three were [mended afterwards](splits-and-spins.md#brief-programs-and-back-offs), with episodes that were written anew from these rows.

| episode | verdict | Linux | Lockstep |
|---|---|---|---|
| lazy set-up with no lock, 4 threads | fail | 184 to 789 times | 1 to 3 times, in 3 of 5 |
| processes read a pair with no retry; under a seqlock | fail; pass | 28 to 153 torn; none | 1 to 5; none |
| ABA in a lock-free stack | fail | 3 of 6 | 3 of 5 |
| a signal with no mutex loses a wake-up | fail | each time | the same |
| Java's shared `SimpleDateFormat` | fail | 38 to 106 wrong | 1 to 5 |
| Peterson's lock with no fence, which was meant to fail; with one (3 runs each) | pass; pass | 15 ms or less; 0.08 to 2.6 s | 0.2 to 0.3 s; 0.5 to 1.7 s, and over 20 s of real time a run |
| four processes on a ticket lock | pass | 4 to 6 ms | 2 to 4 ms |
| 2 million words through a ring between processes | pass | 0.12 to 0.59 s | 0.03 s |
| a spin that gives up after 20,000 rounds, for a quick answer; a slow one | pass; fail | 4 of 6; always | always; always |
| rounds that a loop counts in 0.2 s | pass | 157 to 179 million | 222 to 232 |
| Go: a lock with `Gosched`; three goroutines pass a baton 3,000 times | pass; pass | 0.11 to 0.15 s; 1 ms | 0.08 s; 11 to 29 ms |
| Java's `Exchanger`, 10,000 times | pass | 0.04 to 0.08 s | 0.11 to 0.16 s |
| Python's `Value` under its lock | pass | none lost | the same |
| six threads with their own rounding, flush-to-zero, `feholdexcept` and AVX, under a timer's signals | pass | no state leaks | the same |
| a million `swapcontext`s between rounding modes | pass | 0.6 to 0.7 s | 0.45 s |
| division by zero in the thread that unmasked it; in another | fail; pass | `SIGFPE`; none | the same |
| `rdrand` without asking `cpuid` | pass | even bits | the same, and reported as not replayable |
| two processes answer each other 50,000 times | pass | 0.46 to 0.53 s | 0.29 to 0.36 s |
| two members, 3,000 calls; 50 calls in two writes with no `TCP_NODELAY` | pass; fail | 0.1 to 0.2 s; 2.2 s | 1.7 s, of which 1.5 is latency; 2.0 s |
| 3,000 datagrams to a slow reader; to a quick one | fail; pass | 400 to 452 arrive; all | 489 to 495; all |
| three members compute between heartbeats; one for too long | pass; fail | gaps of 11 to 22 ms; 328 ms | 9 to 10 ms; 354 to 363 ms |

## Thirty-five more, at 16a5438

A tester that was a model wrote 35 new episodes of real programs, 18 of them meant to fail. Both sides read the same file. On Linux 7.3, at a load of about 50, each member had its own
namespaces and a tmpfs root, and each episode ran once. A kill lost no write there, so Lockstep had `lose_unsynced = false`. The two power losses ran on Linux 6.1 under QEMU, on ext4.
Four scripts were wrong at first. Each gave the same unintended verdict on both sides, and was then corrected.

| episode | faults | Linux | Lockstep |
|---|---|---|---|
| pg async promote | partition, kill | fail | fail |
| pg full wal | disk | fail | fail |
| mariadb dead lock holder | kill | fail | fail |
| redis full disk | disk | fail | fail |
| redis stopped replica | signal | fail | fail |
| etcd lease port cut | partition | fail | fail |
| nats core loss | partition, relaunch | fail | fail |
| rabbit transient | relaunch | fail | fail |
| java retry books twice | partition | fail | fail |
| python pool loses workers | signal | fail | fail |
| etcd full disk | disk | fail | fail |
| mnesia splits | partition | fail | fail |
| logrotate copytruncate | freeze | fail | fail |
| node out of descriptors | signal | fail | fail |
| make crashes | relaunch | fail | fail |
| redis gets sigsegv | signal | fail | fail |
| pg file size limit | relaunch | fail | fail |
| redis never power | restart | fail, 3 of 3 (QEMU) | fail in 26 of 30 seeds |
| pg sync crash | crash, relaunch, restart | pass | pass |
| pg logical lossy | link, freeze, signal | pass | pass |
| mariadb xa crash | signal, relaunch | pass | pass |
| redis cluster | kill, restart | pass | pass |
| etcd watch defrag | partition, signal, relaunch | pass | pass |
| nats leaf lame duck | link, signal | pass | pass |
| zookeeper observer | signal, relaunch, freeze | pass | pass |
| node cluster reload | link, signal | pass | pass |
| go hands over its socket | link, signal | pass | pass |
| busybox git tmux | crash, relaunch, disk | pass | pass |
| mariadb waits for space | disk | pass | pass |
| rsync dtls tftp lossy | link, freeze | pass | pass |
| make is terminated | signal | pass | pass |
| jvm tools | signal | pass | pass |
| pg finds dead clients | kill, freeze, partition, signal, crash | pass | pass |
| terminal jobs |  | pass | pass |
| redis always power | restart | pass, 2 of 2 (QEMU) | pass in 30 of 30 seeds |

**One verdict differed in some seeds.** With no flush, the seed kept a whole append that was 12 s old in 5 runs of 31. The disk's model allows that, and three cuts of ext4 never did. [Other cuts did](bugs/young-append-survives-a-power-loss.md), as when the writer had a control group of its own.

Each episode kept its verdict with 4 CPUs, on two hosts and as forked branches, in 140 runs. Another 140 under drawn faults had no failed cluster. All replayed. Fifteen signals to each of seven programs
gave the same 105 exit codes on both sides. Further probes found two bugs: forked workers stalled a member, and `psutil` raised.

**Not compared:** latency, jitter and duplicates, slow or failing disks, clock steps, throttles and memory caps. Linux ran with BBR.
