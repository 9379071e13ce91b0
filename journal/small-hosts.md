# A farm of small hosts

Sixty machines were asked for, and 44 started: EPYCs of family 26, with 4 cores and 16 GiB each. Forty were hosts. The build was 1b11ad0.
[The earlier figures](earlier-figures.md#the-farm) have the runs. This is what went wrong on the way.

## Caps spread a cluster, and then it shares no boot

160 copies of the kubeadm episode went to 20 hosts. Its five nodes set `memory = "4GiB"`, though the whole cluster uses about 3.5 GiB. An episode that has not been
measured is taken to need its caps, so each was dealt to two hosts. A spread cluster has no kept trunk, so 147 booted at once. They probably looked idle while they waited for the network,
and more were admitted, until hosts had under 50 MiB free and two went silent. After about 160 s the furthest clock was at 35 s, and we cancelled the batch.

No test on one machine could show this: a cluster is never spread to fit unless there is a second machine. Each copy also has a driver's file of its own, so
it is a new kind, and learns nothing from the others.

With `spread = 1`, one trunk booted on each host and all 160 passed in 225 s. [What we did about it](#the-mend) is below.

| option | against |
|---|---|
| Ignore the caps of an episode that has a prefix | One that really needs two hosts would run out of memory on one, be measured at no more than that host has, and never be spread. |
| The same, and go back to the caps after a shortage | None is known. It needs a test with two machines of limited memory. |
| Make the prefix the kind, so that copies learn from each other | It does not help the first wave. |

## Paused trunks can fill a host

596ea74 ran the same 160 files on the other 20 hosts. It restarted boots 202 times, and ended up with four paused trunks on each host and 2 GiB free, which is no room for a
branch. So it forked only a few at a time, and had 6 verdicts after 585 s. That is no fair figure for a ratio. We did not try whether today's build does the same
with `--fresh`.

## The mend

The second and third options were built together. The cluster's 3.4 GiB are 2.1 of files, which a fork shares for good, and 1.3 of processes, of which a branch rewrites 0.85.

- **One host first.** A kind is spread only after one of its clusters has run out of memory with its hosts to itself. That attempt is not held against it. `lockstep start` has no second
  attempt, so it still goes by caps.
- **Room to grow.** Believing all the caps would run one unmeasured kubeadm cluster at a time on a host of 32 GiB, and ignoring them would admit any number. An eighth is a guess. It need not be
  right, because of the next point.
- **The agent sheds.** No estimate can know what a cluster will do next. A host with no swap does not kill when memory runs out: it first drops its programs' pages, and goes silent. So the agent ends
  the youngest cluster while a twentieth is still free. Making boots stand still, as copies do, was only argued: it frees nothing, and the one that goes on may need most of the host.
- **Room for a branch.** A machine keeps one branch's memory free, whatever its number of trunks. And a host on which nothing is at work always forks one, where before only a batch with nothing at work did.

Two more faults showed on the way. A branch was charged its kind's peak, files included, though it shares those: by arithmetic, a fourth did not fit on 16 GiB. And a kept trunk counted as 1.3 GiB once it had been copied,
so three could hold 10 GiB under a cap of 3.9. That cap is now half of the machine, since a quarter would keep no kubeadm trunk on 12 GiB.

`benches/small_hosts.py` has agents pose as such machines. These are single runs on a loaded VM, and every episode passed:

| hosts | files | what happened | least free |
|---|---|---|---|
| two of 15.6 GiB | 10 | one boot on each, and no attempt lost | 8.7 GiB |
| one of 15.6 GiB | 5, with `--fresh` | three at a time, and no attempt lost | 5.1 GiB |
| two of 5.5 GiB | 1 | it ran on one | 1.7 GiB |
| two of 3.6 GiB | 2 | each was ended as too large for its host, and then ran on both | 64 MiB |

## A replay on another processor

Three runs were recorded there and replayed on a machine of family 25. Two differed, and we first suspected the processor. The message named `/etc/ld.so.cache`, which the
two machines had built separately. With the same cache, all of 79 runs replayed exactly. They include the test of the alignment-check flag, whose crash had been reported on family 26.

[Stand-ins](stand-ins.md) have since made that cache needless.

## Sixty hosts, after the mend

At f983824, with no `spread`, 180 and then 600 kubeadm files ran on hosts of 20 GiB. Each host booted once, and the only attempts lost were those of a host that we destroyed.
The 600 took 372 s, but 584 had passed after 248 s: the rest were slow `partition` branches and the dead host's. 596ea74 ran 180, which is three for each host, in 299 s once
it had its files and had learnt its loops.
