# The suite on many machines

## The questions

On one machine, every agent has the same page cache, CPU and system files, and a dead one's connections close at once. So that cannot tell:

1. Do N hosts give N times one host's rate on a new build's kubeadm suite, from cold to grouped failures?
2. What does it cost to lose a tenth of them at peak, with no notice?
3. Do snapshots restore on other real machines, whose CPUs may differ?

The plan is 6 hosts of 8 cores, and then 20, which is the least that has two hosts in a tenth, with three files for each core as in the suite of one host. The lent machines differ in speed, so each first runs a suite alone.

## The runs

Hosts were EPYC VMs of 8 vCPUs and 32 GiB, at least 2 ms apart. One more, of 4 vCPUs, had the controller with its store in a folder, and ran `benches/suite.py` with `LOCKSTEP_SERVER` set.
Each farm began with an empty store and empty caches. The cluster is the stock one, with its images loaded. **Each row is one run.** `lockstep failures` then gave six groups in 0.02 s.

| hosts | build | files | seconds | episodes an hour | the sum of the hosts' own rates | share of that | boots |
|---|---|---|---|---|---|---|---|
| 6, of family 25, model 1 | 159198b6 | 144 | 365 | 1,422 | 1,464 (208 to 290 each) | **0.97** | 48 |
| 20, of family 25, model 17 | 27ed8cc3 | 480 | 385 | 4,486 | 6,315 (242 to 360 each) | **0.71** | 217 |
| the same, and two are destroyed at 140 s | 27ed8cc3 | 480 | 390 | 4,432 | | 0.70 | 206 that gave verdicts |

A host's own rate is for 24 files of a seed of its own, on a temporary farm. All 1,728 verdicts were right.

## Twenty hosts do not give twenty times

- **The end is idle.** The cores were full for 240 s, and about 40% busy for the other 145. That is a good fifth of the run. One host [starts its last episodes early](last-wave.md) and stays full, but a farm of several does not.
  With six hosts the same end took 65 s.
- **There are too many boots.** Eighty files have no `fork_at`, and a dozen boots would have served the rest, which had 137. Eighty of those can be the first wave's, whose cores had nothing else to do.
  The others came later, and only three boots served their 50. We take it that when a shape's stored trunks are used up, each host that has a free core boots one, since none knows of the others' boots. That was not isolated.
- **The controller was not the limit.** It used 57 s of CPU time and 82 MiB. Its store grew to 7.4 GiB.

Neither cause was mended. The first is a fixed cost, which a longer suite spreads. For the second, the leader could start one boot ahead of need, since it knows how many of a prefix still wait.
The two sizes also differ in their build, CPUs and seeds, so 0.97 and 0.71 are no curve.

**By extrapolation,** 60 hosts of 32 such cores would give about 54,000 an hour at the rate of the twenty, and 76,000 at their own rates.
So 10,000 episodes would take 8 to 11 minutes, against a target of ten, and 100,000 would take 80 to 110, against sixty. Nothing of that size was run.

## Losing a tenth

The leader gave both hosts up after 10 s, and their 16 episodes ran again. Every file got one verdict. The cores stayed full for about 20 s longer, and the suite took 5 s more.
The lost hosts' share of the rest was 25 s, and an episode takes 80.

## Snapshots

| between | result |
|---|---|
| like machines | 95 stored trunks were restored in the two runs without faults, in 1.4 to 9.3 s on full hosts. None was refused. |
| the same, when idle | `control-planes.toml` took 62 s to reach 200 s, and 2.1 s to save. Another host started that file in 2.8 s. Three drains moved it in 3.4, 4.0 and 5.0 s, and it ran on each time. |
| family 25, model 17, and family 26, which both have AVX-512 | A saved BusyBox member started and passed, in both directions. |
| family 25, model 1, which lacks it, and family 26 | Refused in both directions: "it was saved on a CPU with other vector registers". |

No Intel machine was to be had.
