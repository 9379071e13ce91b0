# Where fifty kubeadm files spend their time

**Partly replaced:** the longest now [start first, and are not paused](longest-first.md), and a farm of several hosts [has a last wave too](whole-farm.md).

**Problem.** Fifty files with one prefix took about 420 s on 8 cores. A boot of 100 s and fifty branches of 20 s should take about 230.

**The guesses were wrong.** We suspected admission, page copies after a fork, write tracking, storing results and tearing down. `/proc/stat` showed all eight cores
at 100% from the fork until the queue was empty. Under `perf`, page faults were 2.9% of that time, `mprotect` 1.2%, exits 0.9% and the agent 0.7%. Eight `power-loss` branches side by side took
18 to 27 s each, and one alone 24 s.

**The "branch of 20 s" was only half of the files.** The other half run `partition`, which takes 63 to 86 s. The API server of the control plane that is cut off
watches its etcd, is told `no leader`, and tries again at once. Between them they use 85% of that member's CPU for about a minute of cluster time, and the log grows by megabytes. Computing takes
cluster time, so that costs at least as much real time, however cheap turns become. A branch is thus about 45 s on average, in 596ea74 too. With the boot that gives 360 s, where three
times 596ea74 would be 292.

## The last wave

What was left to placement was the end: for its last 55 s the batch had fewer episodes than cores.

| option | |
|---|---|
| Start the longest first. | Argued. Nothing tells which those are, and it does nothing for equal ones: ten on eight cores would still take two waves. |
| Start the last few early, and let the host share the cores. | Argued. Parts are pinned, so only two would share, and they would still end last. Clusters on one core also have pauses of over 1 ms. |
| **Start them early, and pause in turn those that have run longest** | Built. Ten equal episodes on eight cores take 1.25 waves. |

It is done only on a farm of one host. Hosts' speeds [differ by a factor of two](admission.md), so an episode that is given out early may go to one that ends later than another would have.

In one run of each, the idle time at the end fell from about 21 s a core to about 11. What remains is the difference between the two kinds of branch. A batch's first verdicts
come later if it has only a few more episodes than cores.

**A copy counted as idle** until its fork was committed, so hosts of 4 cores ran 5 branches at once. That showed only in this timeline, and was mended in db15861.

## What was measured

`shared_boots.py` on 8 cores of a VM whose other cores were loaded, with empty caches. The runs did not alternate, and the same build's boot took 64 s and 84 s, so the VM's drift is as large as any gain here.

| fifty files | 596ea74 | 1b39279's placing | c486a7f |
|---|---|---|---|
| forked at 240 s | 877 s | 420 s | 353 s and 302 s |
| lasting 540 s | 1,461 s, forked at 60 s; 8 failed | | 739 s, forked at 75 s |

At 60 s a slow machine's `setup` member may still be at work when the fault comes, which is probably why it failed in those eight. It failed in all fifty of a run of 095ebd5, which shared one slow boot.
