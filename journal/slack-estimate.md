# Saying what slack would gain

**Problem.** `lockstep explain` should tell a user whether `--slack` is worth trying, from the record of one run in jump mode. The record
has histograms of the warps' lengths and pauses, and each timer owner's count of wake-ups.

**First guess: every warp becomes at least as long as the slack**, so a warp of length g counts as min(1, g / slack). A test that compared
the estimate with a real run refuted it: for one thread that sleeps 5 ms at a time, with 100 ms of slack, it foretold 599 warps and
there were 11,978. A slack warp goes to the last timer that is *already armed* within the slack, so a lone timer is never stretched.
The estimate now has a floor: the most frequent owner keeps its wake-ups for the share of time in which no other timer is in reach.

**Second guess: a warp that goes saves the median pause.** Once guests warped on their own, the median was 0.05 µs and the 99th
percentile 9 µs, and the estimate fell to 0%. The mean is the right figure.

With `lockstep run examples/etcd/branches.toml --branch freeze`, three runs each on a shared 32-vCPU Intel Xeon VM under other load:

| slack | warps foretold | warps seen | time saved, foretold | real time seen |
|---|---|---|---|---|
| none | | 88,499 to 92,998 | | 829 to 848 ms |
| 1 ms | 21,852 | 20,827 to 24,379 | 11% | 742 to 786 ms |
| 10 ms | 8,127 | 10,975 to 12,123 | 13% | 792 to 833 ms |
| 100 ms | 1,257 | 2,148 to 2,392 | 14% | 681 to 751 ms |

So it is within a factor of two on warps, and hopeful on time: the medians fell by 7%, 3% and 11%.

At 100 µs it was useless: 37,385 foretold against 108,308 and 115,133 seen, on an earlier build. Go's monitor thread sleeps 20 µs many
times in a row, which looks like many timers and is one. That row is no longer shown.

## After members got their own readings

The estimate then foretold nothing at all for eight members under etcd. Waits within the base latency no longer need a warp, so Go's monitor
had more wake-ups than the cluster had warps, and the floor kept every warp. Pauses were also the wrong thing to count: slack is now each
member's own rule, and what it saves is wake-ups and hand-offs.

**Third guess: a wake-up that goes saves its share of its thread's CPU time.** That needed honest accounts. CPU time went to the thread that ran
last before each lap, and laps end at idle spells, so each monitor was blamed for 1.3 s. Sampled at the host's ticks it has 0.2 s.

**Reach depends on how a timer fires.** The monitor wakes every 3 ms on average, but in runs 70 µs apart, so one other timer absorbs a whole run.
Where most idle spells were too short for a warp, the estimate uses their mean length as the timer's period. A warp that goes saves its share
of the hand-offs, which it divides with the packets.

With d82a523 on the nine-minute etcd episode, three runs each at once on a 32-vCPU EPYC VM at a load of 100:

| slack | warps foretold | warps seen | timer wake-ups | time saved, foretold | real time seen | saved, by the means |
|---|---|---|---|---|---|---|
| none | | 137,000 to 148,000 | 1,500,000 | | 18.5 to 20.4 s | |
| 1 ms | 102,000 to 113,000 | 105,000 to 107,000 | 360,000 | 12% | 16.2 to 19.9 s | 10% |
| 10 ms | 36,000 to 39,000 | 91,000 to 101,000 | 290,000 | 24% | 14.0 to 19.7 s | 15% |

The ranges of real time overlap, so the counts are the firmer evidence. At 10 ms it is too hopeful. The likely cause is that only waits longer
than the slack end together, and the record does not say how long each member's own waits were.
