# A profile-guided kernel, huge pages and one host process

A prototype had found three ways to make turns cheaper beside [direct packets](post.md): 4 to 5% from a profile-guided kernel, up to 5% from
huge pages, and up to 32% from one host process for a cluster. All three were built. Only the first is kept.

## Method

Every build was df17499 with the levers below. They shared one core in turns of 100 ms (`benches/interleave.py`), on an otherwise idle 32-vCPU EPYC VM
with Linux 6.18, with about 30 such races at once. The episodes are those of 596ea74, with their forks. A figure is the median gain in wall time
over df17499, and each column includes those to its left. Like builds differ by about 0.02.

| | runs | seconds | sampling | profile | aligned | text | heaps | 596ea74 |
|---|---|---|---|---|---|---|---|---|
| etcd, 8 members | 4 | 18.9 | 0.99 | 1.05 | 1.06 | 1.07 | 1.08 | 0.99 |
| Sentinel, 8 members | 15 | 3.3 | 0.99 | 1.08 | 1.07 | 1.09 | 1.07 | 0.97 |
| eviction | 4 | 13.8 | 0.99 | 1.03 | 1.05 | 1.04 | 1.02 | 0.94 |
| ZooKeeper | 8 | 8.3 | 1.01 | 1.02 | 1.03 | 1.02 | 1.02 | 1.16 |
| RabbitMQ | 4 | 24.7 | 1.02 | 1.06 | 1.06 | 1.05 | 1.04 | 1.07 |
| NATS | 26 | 1.6 | 0.98 | 1.08 | 1.06 | 1.07 | 1.08 | 0.96 |
| Patroni | 4 | 16.5 | 1.01 | 1.06 | 1.04 | 1.06 | 1.04 | 1.08 |
| Galera | 7 | 8.1 | 1.01 | 1.05 | 1.05 | 1.06 | 1.03 | 0.90 |
| Nomad | 6 | 8.9 | 1.01 | 1.02 | 1.02 | 0.99 | 1.03 | 1.06 |

The last column is that release by itself. The last six systems are not in the profile's training. With the profile, their geometric mean is 1.01 times
596ea74's speed, where 1.2 was the aim, and ZooKeeper is 12% slower. One race of Nomad was dropped, since a run did not pass. That release's example does so now and then (1 of 40 in a later trial), when
a restarted client kills a reused process id.

A kubeadm cluster with three control planes and two branches had a core to itself, in one or two runs, so differences under 7% mean nothing:

| seconds | df17499 | sampling | profile | aligned | text | heaps | 596ea74 |
|---|---|---|---|---|---|---|---|
| whole command | 220, and over 220 | 215, 221 | 198, 212 | 214, 218 | 206, 225 | 197, 211 | over 270 with empty caches, then 202 |
| first branch, after the fork | 25.7 | 24.8, 25.4 | 23.0, 24.1 | 24.8, 25.2 | 24.1, 24.2 | 22.4, 22.8 | |

## Where a kubeadm cluster's time goes

One run under `perf`, on a loaded VM. The figures are percentages of the samples in each stretch.

| | first 40% | next 35% | last 25% |
|---|---|---|---|
| programs and the guest kernel (about 15 of it) | 71 | 70 | 66 |
| the host's switches | 5 | 9 | 7 |
| the agent reading `/proc` | 4 | 6 | 6 |
| page faults | 4 | 1 | 3 |
| reading the host's clock | 1.5 | 2.3 | 2.1 |
| `mincore` | 0.7 | 1.6 | 1.4 |

The guess was that faults, process creation and copies after a fork would be large. Each is under 4%, so none was worked on.

**Sampling.** The agent read `/proc` for each of a member's processes after every 10 ms that it ran. It now waits until the member could have reached its cap
at 16 bytes a nanosecond, and at most 200 ms. It measures again at a pause, since forks and kept trunks go by those figures. The idle VM shows no gain
beyond its noise, though the profile promised 5% or more.

## The profile

The kernel has no C library, so LLVM's runtime cannot write its counts. They are statics, and so lie in each member's memory file, where `benches/train.py`
reads them. The linker script discards the runtime, which needs no unstable flag. Defining the runtime's symbol, or collecting unused sections, did not keep it out.

The profile is 0.8 MB, and 0.2 MB compressed. Cargo's hashes in symbols do not depend on the checkout's path, as a build in another folder confirmed.
They do depend on the compiler and on versions, and then the gain is lost in silence. An unreadable profile is only a warning of the inner build, which Cargo hides.
Training on the user's machine at install time was rejected without a trial: it needs the examples' programs, and a second build of the kernel.

## Huge pages

A chain of loads over 64 MB took 200 to 270 ns a step on small pages, and 30 to 100 on huge ones. So the guess was a gain of 10% for Go's large programs. Three steps were tried:

| step | commit | what it does |
|---|---|---|
| aligned | 8cf62e4 | Large programs and libraries lie as their files' huge pages do, and the sandbox allows such mappings. It needs Linux 6.18. |
| text | 405b77e | After 50 ms of CPU, a process asks for `MADV_COLLAPSE` on its programs' files and on the kernel's code, within 5% of its time. |
| heaps | 405b77e | The same for 2 MB of anonymous memory that is all resident, nearly all non-zero, and shared with no child. So its size stays as it was. |

They worked, in that etcd had 16 MB of text and up to 40 of its 57 MB of data in huge pages. But no step gained more than the noise, and on the loaded VM
the heaps lost 2 to 4%. All were removed, and the sandbox still forbids huge pages. The cause was not found. Two things were seen. The first 2 MB of a Go
program, which hold its runtime, stay small, since a patched call site is a private copy. And the guards of write tracking cut the API server's heap into pieces under 2 MB.

## One host process

In 3cd8b5e, a cluster's members share their host processes. Passing the turn swaps the kernel's statics, and every position-independent program runs
in one process, in 256 GiB of addresses that follow from its member. A child of `fork`, or a program with a fixed address, gets a process as before.
It was measured on df17499, on one branch of each episode, against `aligned`. The commit carries it over to lanes, where it was not run.

| Sentinel | ZooKeeper | RabbitMQ | NATS | Patroni | Nomad | Galera |
|---|---|---|---|---|---|---|
| 1.11 | 1.01 | 1.01 | 0.98 | 0.98 | 1.02 | does not start |

It had to gain 15% on systems that it was not tuned to, and gained none. Those spend their time in their own code: switches are 1.5 to 3% of ZooKeeper's.
It also gives wrong verdicts. MariaDB reserves 8 TiB for its buffer pool, and shares of that size would leave room for 15 programs in a cluster.
It never got forks or memory caps, it lets a guest write to every member's files, and one process cannot use several lanes.
