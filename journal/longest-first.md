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

An agent does not know when an episode will end. Its `limit` is mostly far off, and equal episodes would then never change places. So until one has passed, it takes the cluster that is furthest on to be halfway.

## On 32 cores

77d190f5 and 4f9a60a0 took turns on an EPYC VM that ran nothing else, by `suite.py --seed 11 --files 64`, with the same programs. All 384 verdicts were right.
This has every change between the two, and not only the order.

| | 4f9a60a0 | 77d190f5 | gain of the medians |
|---|---|---|---|
| episodes an hour | 578, 568, 648 | 778, 714, 597 | **1.24** |
| etcd alone, seconds | 15.9, 13.2, 13.1 | 10.9, 10.7, 11.3 | 1.21 |
| Sentinel alone | 2.34, 2.15, 2.12 | 1.84, 1.90, 1.87 | 1.15 |

Each side's worst suite had waited for the VM's host, and the ranges overlap. The cores were still only 71% busy: about 60% in the first minute, and 10% in the last 50 s.

With the later changes below, cad9f01e was compared in the same way on the whole 96 files, with seed 12, which nobody had tuned on. All 576 verdicts were right, and no attempt was lost.

| | 4f9a60a0 | cad9f01e | gain of the medians |
|---|---|---|---|
| episodes an hour | 686, 811, 846 | 968, 936, 1,042 | **1.19** |
| the host's CPU time, seconds | 13,837, 11,587, 11,173 | 10,720, 11,037, 10,095 | 1.08 |
| cores busy | 86, 85, 85% | 94, 94, 95% | |
| waits for the VM's host, seconds | 78, 1, 1 | 16, 38, 2 | |

The one round in which neither waited gave 1.23. The tail is gone, though some of the busy time is lanes that wait awake. So little is left to gain from the order, and 1.6 would need episodes that cost about a quarter less.

## A small trial

Fifteen files of Perl loops in the suite's proportions ran on five cores of a crowded VM, in turn. 83765b94 took 14.5, 16.1 and 16.5 s, and a debug build with 779da379 13.8, 14.6 and 14.2 s.
That is 1.13 by the medians. The guest kernel had changed in between too.

## What is left of the idle time

A second model has the costs of a real run of 24 files. A boot takes 38 s, or 89 with three control planes, and the rest 70 or 135. One in twelve of the larger has a storm of 110 s: the real one took 353 s in all, where the median episode took 119.
It gives 64 files 66% busy cores, where the VM had 71. Figures are mean seconds for 16 suites on 32 cores. **They are the model's, and were not measured apart.**

| | 64 files | 80 | 96 | 112 | 160 |
|---|---|---|---|---|---|
| as above | 315 | 332 | 342 | 386 | 512 |
| the rota learns when episodes end (c2a3da3b) | 315 | 331 | 339 | 386 | 509 |
| and [idle cores give 1.25 times](lanes-in-step.md) | 288 | 312 | 327 | 376 | 506 |
| and a large episode starts as soon as its trunk is there (8c9383b6) | 282 | 305 | 318 | 374 | 502 |
| **and the last wave is as large as the cores (the same commit)** | **283** | **315** | **318** | **359** | **499** |
| the bound: all start at once, and the rota knows what each has left | 283 | 304 | 317 | 359 | 498 |

- **No order can give 96 files more.** Their cores were 88% busy, and are now 94%. The rest is the first boot, in which only 20 episodes can run. 64 files are one boot and one storm long.
- A storm retries as fast as it can for a fixed cluster time, so a cheaper kernel hardly shortens it. It binds a suite the more, the faster the others get.
- **Letting every episode that was passed over jump in lost a tenth.** Small ones with a later `fork_at` took the extra places before the large ones' trunk came. So only those with more CPUs than a running one do.
  With only half the cores' worth of places for them it lost 2 to 3%, since the paused ones then held up the rest.
- **The cost** is up to twice the cores' worth of memory, which admission still checks, and later verdicts: those that take turns end together. So the larger wave waits for a batch's first verdict.

With all of it, those 24 files kept 8 cores 97% busy, and every verdict was right. Fourteen of the last sixteen ended within 8 s, and the last two 3 and 7 s later. Both had lost their only control plane, and we take it that the cheap time without it made them look quick.
A paused cluster cannot correct such a figure. That is probably also why the rota's end-to-end test once timed out on an overloaded machine, which we could not repeat: a cluster that was twice as quick as the others when it last ran never got another turn.
So no pace now counts as under two thirds of the median.

## Between two episodes

An episode with one branch costs two forks and two removals. Eight that end at once after a trunk of seven machines, one after another, took these seconds each.

| | |
|---|---|
| on one core, with the others idle | 0.83 |
| on all eight, of which seven had other clusters | 0.99 |
| on the one that was free | 0.93 |

So spreading a fork over a full host gained nothing, and its work came out of its neighbours' time. Forks now keep to their own cores and unclaimed ones (f028dae8). By these figures that is 1% of the suite.

These were left, at under 1% each:

- The second fork, of a trunk that has only one branch to give.
- Listing the processes of all of a trunk's copies to measure one member's memory, which was 0.7% with eight copies. How fresh that list is bounds what a hostile kernel can take.
- Storing trunks. The first copy of a new one came 1.7 s after it, and later ones every 0.4 s.

A cold command adds 0.7 s to its first episode, and 0.4 to 1.3 s after its last verdict.
