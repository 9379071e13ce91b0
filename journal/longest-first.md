# Keeping the cores busy to a suite's end

**Problem.** On 32 cores, 64 files of the suite kept them [73% busy](cost-of-the-losses-mended.md). In a timeline of twelve files on five cores, which had other work too, the first boot took 57 s and the cores were full from about 60 s on.
So set-up and admission are not the cause there. That leaves the boots, and the end.

**The gains below are a model's, and were not measured apart on the suite.** We tried 96 files on a 32-vCPU VM, once with each build. It was a slow one, and both runs were cut off at 620 s. Until then the cores had been 90% busy
with 83765b94, which also lost 5% to the VM's host, and 94% with these changes. That says nothing about the end.

## The model

It steps twenty drawn suites by the second. A boot takes 45 s, or 84 s with three control planes. The rest takes about 70 or 140 s, spread by 12%, and one in twelve of the larger has a storm of 100 s.
Cores do not slow each other in it, so it is too hopeful where they are hardware threads. Seconds are means.

| order | who is paused in the last wave | 96 files, 32 cores | 64 files, 32 cores | 48 files, 8 cores |
|---|---|---|---|---|
| the files' own, as before | those that have run longest, as before | 435 | 356 | 751 |
| shared boots first, then the unshared; later trunks grow from earlier | the same | 428 | 352 | 666 |
| and the larger clusters first | the same | 400 | 353 | 640 |
| the same | nobody: no early start | 372 | 336 | 661 |
| the same | those whose clock is furthest on | 356 | 335 | 637 |
| the same | those with least left, by their pace | 353 | 333 | 637 |
| **and whoever leaves a later trunk first** | **the same** | **350** | **332** | **639** |
| the same, with twice the cores' worth started early | the same | 350 | 322 | 633 |
| the chosen one, without the larger first | the same | 423 | 338 | 651 |

- **[The rota](last-wave.md) did harm.** It was made for equal episodes. Among unequal ones it paused just those that the end waits for, and 96 files did better with no last wave at all.
- **Neither change does much alone.** We had argued that nothing tells which episodes are long. Their `cpus` and their `fork_at` do, roughly.
- The chosen row's last change cut the worst suite from 436 to 383 s.
- Starting more early gains 3% at best and takes a third more memory, so it stays at half the cores.
- 64 files are bound by their longest episode, which no order shortens.

An agent does not know when an episode will end. Its `limit` is mostly far off, and equal episodes would then never change places. So it takes the cluster that is furthest on to be halfway.

## On 32 cores

77d190f5 and 4f9a60a0 took turns on an EPYC VM that ran nothing else, by `suite.py --seed 11 --files 64`, with the same programs. All 384 verdicts were right.
This has every change between the two, and not only the order.

| | 4f9a60a0 | 77d190f5 | gain of the medians |
|---|---|---|---|
| episodes an hour | 578, 568, 648 | 778, 714, 597 | **1.24** |
| etcd alone, seconds | 15.9, 13.2, 13.1 | 10.9, 10.7, 11.3 | 1.21 |
| Sentinel alone | 2.34, 2.15, 2.12 | 1.84, 1.90, 1.87 | 1.15 |

Each side's worst suite had waited for the VM's host, and the ranges overlap. The cores were still only 71% busy: about 60% in the first minute, and 10% in the last 50 s.

## A small trial

Fifteen files of Perl loops in the suite's proportions ran on five cores of a crowded VM, in turn. 83765b94 took 14.5, 16.1 and 16.5 s, and a debug build with 779da379 13.8, 14.6 and 14.2 s.
That is 1.13 by the medians. The guest kernel had changed in between too.
