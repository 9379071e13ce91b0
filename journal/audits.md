# Finding a host that computes wrongly

## The problem

[Closing hosts](sick-hosts.md) goes by a host's files, speed and disk. A host with a bad CPU or bad memory has all three in order, and gives wrong verdicts for as long as it stays.
No real such host was to be had. The tests' hook gives its guests another value of one variable, which no recording shows.

## What counts as evidence

| option | why not, or why |
|---|---|
| A fixed self-test on each host | Faults of this kind hit a few instructions on a few cores, and a probe runs other code than users' programs do. Not built. |
| Run failures again elsewhere | Another run is another draw, so it says nothing about the first, and it hides rare failures. Not built. |
| Replay every run before its verdict | It is exact, and doubles the cost and the wait. Not built. |
| Replay a sample after the verdict | Chosen. A replay draws nothing and changes no verdict, so the sample may even prefer failures. |

One differing replay names no culprit: the run's host, the replay's host, or a program that cannot be replayed may be the cause. So the rule looks only at replays.
A panel of three to five hosts replays the run, and one host must be the odd one out five times in a row. That finds a bad witness as readily as a bad runner, so each audit tests two hosts.

The first plan was to close a host once two others had disagreed with it. By arithmetic, a run that shows one random bit would then close a host in one audit of eight.
With five rounds the worst case is a run that repeats once in three tries, on a panel of three: 3 × (4/27)^5, or about once in 5,000 inquiries.
Comparing the replays' digests with each other was dropped, since where a differing replay stops may depend on real time.

A replay can differ on a sound host that has other vector registers. So only hosts with the same features and register sets are compared, and a host that is alone of its kind is not audited.

## Paying for it

| option | why not, or why |
|---|---|
| Only on idle cores | A farm that is always full would never be audited. |
| Each host's first run, and then one in a hundred | By arithmetic, 12 hosts and 120 episodes would pay 10%. |
| Two accounts for the whole farm, which earn 0.75% of each run's time each | Chosen. One pays for passes and one for the rest. On a healthy farm the second mostly saves up, so a burst of failures is looked at at once. |

A replay is paid for in advance by an estimate, and settled afterwards by its real time, so the share holds over time whatever replays cost. The accounts are not stored, and a new leader begins with none.

An audit's cluster belongs to a batch that does not exist. The other choice was a caller's cluster, but those are stored, wait for silent hosts, move in a drain and show in `status`.

## Figures

Four agents had a core each, on a debug build and a machine under a load of about 100. An episode computes for 0.3 s. One in 20 fails, by its seed, and takes ten times as long. Each row is one run.

| farm | episodes | took | audits | what happened |
|---|---|---|---|---|
| sound, with `--audit 0` | 200 | 15.7 s | 0 | 6 failed |
| sound | 200 | 18.1 s | 2 | the same 6 failed |
| one host gets a tenth of its verdicts wrong | 400 | 38.0 s | 4 | the fourth audit differed, and that host was closed |

Two replays beside 200 runs are about 1% of the work, so the gap between the first two rows is mostly the machine's noise. The cost was not measured on a quiet machine. A seeded test holds the accounts to their share.
In the outside record, with audits at 10%, a host was found 12 s after it began to miscompute. No replay on a sound host closed one, or gave a verdict a notice.

## What is left

- A host that errs rarely is not closed. The one verdict that an audit catches gets a notice.
- Two bad hosts of one kind on a panel leave no single odd one. A later audit draws another panel, but only in a farm of more than five.
- An inquiry ends with its leader's term.

## What a tester found

The tester was a model that wrote none of this. It used debug builds on a crowded machine, and each figure is one run.

**The cost.** At the default share, 300 runs brought 2 replays. With `--audit 100`, 100 runs brought 43, so a replay is charged at least as much as a run. Guests' CPU time was not measured.

**What held.** No replay differed on sound hosts, in over 70 audits. The runs had failures, time-outs, memory kills, `on_failure`, four CPUs, slack, no warps, `results`, etcd's branches, a sweep, a search and a suite with `--each`.
In 44 of them one host had other resource limits and one more file. A run that reached its `real_limit` was not audited. A wrong host stayed closed through restarts of its agent and the leader, and verdicts after `drain --undo` had no notice.
Audits showed in no batch, `status` or count of outcomes, and a team with a cap of one could start a cluster beside the audit of its run. The outside record on a folder had 3,758 verdicts and no violation.

**What is left,** besides the list above. The manual now has the first three.

- By the code, a run that has moved counts as its last host's, so it gets no notice if an earlier one is found out. A release build cannot pose as wrong, so there is no reproducer.
- By the code, only a host's last 16 findings are kept, so a program that never replays can push an older notice out.
- An audit counts as a cluster of the operator's in `lockstep teams`.
- The reason for closing a host names the id of the audited run, and other teams read that in their notices.

Other kinds of CPU and Kubernetes' cached stages were not tried.
