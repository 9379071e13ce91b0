# Counting wrong verdicts

One false failure in 100,000 turns most suites red. `benches/verdicts.py` runs cheap episodes of five real systems under drawn faults, with verdicts that are known by construction. A tenth must fail, with one cause.

| build | machine | Redis | SQLite | NATS | PostgreSQL | etcd | all | unexpected |
|---|---|---|---|---|---|---|---|---|
| 60a10b8a | 3 cores of an EPYC, under a load of 70 to 130 | 10,000 | 9,000 | 5,000 | 2,000 | 2,000 | 28,000 | 2 |
| 60a10b8a | all 32 vCPUs of an EPYC that ran nothing else | 51,200 | 51,200 | 25,600 | 6,400 | 6,400 | 140,800 | 0 |
| 159198b6 | the same | 52,800 | 52,800 | 26,400 | 6,600 | 6,600 | 145,200 | 0 |

The two were the benchmark's own. Their replays with `--strace driver` showed that a request had come in the millisecond in which a restarted Redis answers `LOADING`.
`redis-cli` prints an empty line after that, and the driver's `grep -x '[0-9]*'` took it for an acknowledgement. The tutorial's client had the same slip.

**So 314,000 episodes gave no wrong verdict of Lockstep's.** At 95% confidence that bounds the rate at one in 105,000 if the two builds are taken as one, and at one in 48,000 for 159198b6 alone.

What the count does not show:

- Fifty episodes share each boot, so a fault of the first 12 s had only about 6,600 chances.
- An episode lasts about 30 s, with two or four members on one host. None has containers, Java, a snapshot or a lost host.
- The faults are the twelve older kinds. `wipe`, `corrupt` and `clock` are not drawn.
- An attempt that was lost and run again was not counted.

## Kubeadm

`suite.py` checks each verdict too. These are its whole comparisons with 4f9a60a0 on 32 cores: 1,920 episodes. [The runs on many machines](many-machines.md) are counted there, and smaller trials nowhere.

| seed | episodes at 4f9a60a0 | and as many at |
|---|---|---|
| [7](cost-of-the-losses-mended.md) | 192 | 451610a9 |
| [11](longest-first.md#on-32-cores) | 192 | 77d190f5 |
| [12](longest-first.md#on-32-cores) | 288 | cad9f01e |
| [13](fourth-release-figures.md#the-suite) | 288 | 27ed8cc3 |

**One was unexpected, and is not traced.** At 4f9a60a0, seed 13's `e005-rollout` failed with `control1 exited with 1`, and passed in the five other runs. Its results went with the VM, so it cannot be replayed.
It may be [kubeadm's failure to promote a learner](bugs/kubeadm-cannot-promote-a-learner.md), for which that release's cluster has no workaround. That is a guess.

## Is an episode slower for features that it does not use?

Between the two builds came the new faults, zones, teams and Compose, and these episodes use none of them. The builds took turns, with `--seconds 455` and new seeds each time.

| | 60a10b8a | 159198b6 | ratio of the medians |
|---|---|---|---|
| episodes a second | 100.9, 109.3, 109.6 | 107.2, 109.1, 111.1 | 0.998 |
| the host's CPU time for each, ms | 263, 243, 242 | 247, 242, 238 | 0.997 |

So it is not, within the 2% by which runs differ. The first run waited 49 s for the VM's host. The later build has other changes too, which could hide a small cost.

The script used to run a thousand episodes of one system at a time, so the mix, and with it the rate, depended on where a run stopped. Each round is now one batch of all five. That keeps about 83% of the cores busy, with its start, its end and the check.
