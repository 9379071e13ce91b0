# Keeping a search's prefixes

**Problem.** Each job of a search and each try of a shrink replayed its prefix from the boot. Trials with ZooKeeper and RabbitMQ spent 47 to 68% of their time on that.

**The choice** (d10c879). Agents keep paused copies along the recordings that they follow, in the same cache as other kept trunks. A run starts as a copy of the latest one that has its
past, and its kernels get the rest of the recording. The agent compares faults, forks and the measured log itself, so the controller needs no tree of who descends from whom, and a wrong match
would show as a replay that differs.

Two other designs were only argued.

- **Keep the run that first booted.** It may be paused in the middle of a long burst, whose end its copies then measure differently. A run that follows a recording has no such burst. So each boot
  is paid twice on its first host, and once on each other. [That guess was wrong](stored-trunks.md).
- **Keep each state's cluster.** A state is known to be one only after it has ended.

## What it gained

Release builds of 596ea74 and eb010f2 ran side by side with `--jobs 2` and seed 1, once each, under a load of 55 to 200 on 32 cores. Core time is `task-clock` over all processes. The builds differ in much
else, and a search's branches are a matter of chance, so take differences under 20% as noise. ZooKeeper is the example's servers with the hunts' workload and `fork_at = "60s"`, since the example's driver
needs its branches' names.

| search | branches a core-hour, before | after | ratio | prefixes' share after |
|---|---|---|---|---|
| ZooKeeper to 170 s; three kills, freezes or partitions; 4 minutes | 1,869 | 2,112 | 1.13 | 10% |
| ZooKeeper to 90 s; one freeze or partition; 150 s | 4,578 | 7,419 | 1.62 | 22% |
| the RabbitMQ example as it is; 5 minutes | 634 | about 500, with its shrinking taken out | 0.8 | 12% |

| shrink of five faults to one | before | after | core-seconds before | after |
|---|---|---|---|---|
| ZooKeeper | 50 s | 14 s | 90 | 20 |
| RabbitMQ | 155 s | 47 s | 214 | 50 |

The shrinks' failure was planted: one more member exits 40 s after its restart. They also gain from cutting off the tries of a round that is over.

**The aim of twice the branches was missed.** The wrong guess was that the trials' share held for any search. In the first and third searches above, prefixes were only 22% before this change, since a branch
that restarts a JVM or an Erlang VM costs a good part of a boot. No keeping can gain more than 1.3 there. And one plain run of RabbitMQ's `power-loss` took 17.2 core-seconds at eb010f2 against 12.1 at 596ea74,
which outweighs the gain. Its cause was not found.

## What is left

Searches of 60 s at 82a61bc, with `--jobs 2`, under `perf` on a loaded VM:

| share of samples | the host's kernel | the guest kernel | the agent and controller |
|---|---|---|---|
| ZooKeeper, with up to three faults | 17% | 7% | under 2% |
| the RabbitMQ example | 21% | 12% | 1% |

The rest is the programs' own code, and its busiest functions load and compile classes or modules: a branch that kills a member pays for that member's start. So forks, signs and
tear-down are not where a search's time goes, and even with no kernel at all it would gain 1.3 to 1.5 times. Three more designs were argued, and none was built.

- **Keep the run that booted, after a fork has settled its bursts.** It saves one replay of each boot, which we put at 5% of a search of five minutes. But a kernel would have to turn from measuring
  to following, and a difference there costs a search its states.
- **More branches for each job.** That saves at most half of the prefixes' share, and each sign then gets its turn half as often.
- **Draw fewer kills.** That counts more branches and finds less.

## When a run starts from one

A [search](../docs/internals/search.md#how-it-chooses) also has trunks kept along its recordings. A run starts from one only if its faults, its forks and its recording are the same up
to there, and it is checked as any replay is. These trunks give way to others under the cap, and go after five idle minutes.
