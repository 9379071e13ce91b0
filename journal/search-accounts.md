# When a clean search may pass

**Problem.** Three trials got exit code 0 from searches whose branches hung, were lost or could not be checked. `incomplete` counted as clean, lost runs were only
a remark, and whatever still ran at the end of `--for` was dropped. That last is the worst, since a branch that hangs is the likeliest to be running then.

**The choice** (17dac71, 824909c). Every branch that begins is heard of, and any without a verdict gives exit code 3. [The manual](../docs/how-to/search.md#what-became-of-each-branch)
has the rules. The alternatives were only argued, and none was built.

| option | why not |
|---|---|
| count what runs at the end as unfinished | Every search has such branches, so none could pass |
| let a small share go without a verdict | A livelock that needs two faults is a small share |
| give each job a `real_limit` | It would end up in the finding's episode and its `branch.toml`, and cannot be raised for a run that is under way |
| cut off every slow branch | A timeout runs to the episode's limit, which may be 50 times a pass. It would never be found as a failure |

So the controller shows the search what runs five times a second, and the search says what to cut off. A quarter of the places may hold slow runs. When one of those gets a verdict
the patience grows, and branches that were cut off are run again. The factors 8 and 10 and the floor of 15 s are guesses: no real hunt has had a branch cut off by them.

**What counts as a verdict.** A branch whose driver passed before its last drawn fault is `incomplete` in a sweep, and common in a search. It counts as passed, since its
checks were made. The search knows it by the wording of its reason. If that wording changes, searches exit with 3, which is the safe way to be wrong.

**A hole found by reading.** A run that fails by itself gets four attempts before its source hears of it. One that did so as the time ran out was queued again and never started.

**Signs are a weak guide to running longer.** In a search of the lone etcd, 46 signs had come by branch 28 and no more came. The lost write came in branch 400. So the advice for a flat
curve says only that other faults *may* gain more.

## Causes

Last words were the last line or a panic's message. ZooKeeper ends every fatal error with `Exiting JVM`, so all were one failure. Now a last line that looks like a farewell
brings in the exception or error before it. Both lines are kept, since splitting one failure in two costs less than hiding one. A JVM that crashed in a search had `#` as
its last words, which is why its problematic frame counts as a panic.

## Lost and slow branches

A branch that has begun is run again if its host or the leader is lost, even after `--for`. A new leader goes on from a snapshot that is about a
second old, and searches the time since then again. A branch whose state cannot be replayed is run from its seed. A boot
that runs when `--for` is over is waited for until its fork, and if it is cut off, so are its branches.

A branch is cut off after eight times as long as the slowest that got a verdict, or 15 s if that is more, or at the episode's `real_limit`. While the search
looks, a quarter of its places may hold slow branches for ten times as long, since they may be on their way to a timeout. If those
do get a verdict, the ones that were cut off are replayed, and go on from there.
