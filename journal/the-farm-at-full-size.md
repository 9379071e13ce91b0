# The farm at full size: S3, open batches, tiny files and faults

[A leader's cost](a-leaders-cost-for-each-verdict.md) and [the results' routes](result-routes.md) left some aims without a figure. These are single runs of a release build on an AMD EPYC
whose 32 cores had **a load of 120 to 280.** So counts, bytes and memory hold, and times are pessimistic by an unknown factor.

## The leader's bytes and memory on S3

`mock-farm --model-s3 --output-bytes 2600000 --episode-seconds 1 200 --fault slow-store` has 1,000 mocks of 32 cores upload a kubeadm episode's output through the real client.
A real server would have needed 500 MB of disk a second, so the bucket is a model that keeps only those objects' sizes. When it is slow, each result takes 15 s to write, and the log stays fast.

| | the leader carried | its peak, MiB | after 30 s of a slow store |
|---|---|---|---|
| signed URLs | **0.08% of 15.8 GB,** and 0.12% of 33.7 GB in a longer run | 376 | 405 |
| `--refuse-urls`, with no follower | all of 17.0 GB | 918 | 1,060 |
| outputs of 10 KB | **all,** since those ride the link by design | 433 | not run |

No host was fenced, and no attempt lost. The share is `carried_bytes_total`, which leaves out the links' own messages.

**With `--refuse-urls`, a slow spell of 80 s used up the leader's 20,000 descriptors,** and that run gave no figures. Each upload that waits for room holds a connection.
A mock sends all its uploads at once and never says that it is uploading, where an agent sends 16 and the leader then holds new work back. So real agents should stay under 17 for each host. That was not run.

A probe in these runs found that [a few batches took all the hosts that joined](bugs/few-batches-take-all-hosts-that-join-an-empty-farm.md).

## A killed leader with 5,000 open batches

With `--skew 0.3 --fault kill-leader` no batch has ended by the kill. **The aim of 6 s is not shown.**

| store | episodes, s | first answer, s | every host back, s | verdicts lost, as seconds |
|---|---|---|---|---|
| the model of S3, twice | 1 to 11 | 6.6, 5.2 | 8.7, 6.6 | 6.6, 7.1 |
| a RAM disk | 1 to 11 | 5.9 | 7.2 | 7.9 |
| a RAM disk | 10 to 200 | 6.4 | 7.6 | 0.4, but the rate was still rising |

In the second run the lease took 4.3 s, loading 0.9 s, and the hosts' return 1.4 s. The profile was flat. The leader got about one core, and gave 2,000 verdicts a second of the 5,300 on offer.

## Tiny files and a temporary farm's start

| on four crowded cores and a RAM disk | 4f9a60a0 | now | aim |
|---|---|---|---|
| files a second | 117, for 20,000 in two commands | 163, for 100,000 in one, all checked | twice; **it is 1.4 times** |
| CPU time for each, ms | 11.7 | 7.8 | |
| 10,000 files on 14 crowded cores, a second | 94 | 180 | 1.9 times |
| one file, median of 150 turns, ms | 77 | 96, and 87 at 159198b6 | no slower; **it is a quarter slower** |

[The earlier gain](tiny-files.md) of 2.2 to 3.0 came from single threads that limited 32 cores, and four cores cannot show it. A start has 5,600 page faults for 3,000.
On the same machine when it was nearly idle, 40 turns gave medians of 45.5 ms for 4f9a60a0 and 47.7 for 27ed8cc3.
Its profile has no one cause. The newest build was made with `--workspace`, and the other two may not have been.

## A load with faults

A model wrote this load and its 66 rules for 4f9a60a0, apart from `checks/`. Each round has four agents, three controllers, and 200 s of callers under kills, pauses, cuts, old and full disks, and a faulty front for SeaweedFS.
It was changed in three ways: etcd is gone, keys are read from the log, and an agent's `lock-of-saves` is no longer a leftover. The first round broke only that last rule. It still catches its 14 planted breaches.

| store | faults | broken |
|---|---|---|
| a folder, with no faults of its own | 47, 50 | none |
| S3 | 51 | [a panic as a controller stopped](bugs/stopping-controller-prints-a-panic.md) |
| S3, after that fix | 47 | none, but only 679 requests succeeded, where the others had 2,300 or more |
