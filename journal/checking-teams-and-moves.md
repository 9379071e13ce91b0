# Checking teams and moves, a failure in CI, and second opinions

A model that wrote none of the product, and none of [the outside check](independent-check.md), did this. It read the controller's source to trace failures, so the rules about teams are less blind than the older ones.

## The failure in CI

The short form failed once on a folder, and its output was lost. In a loop, on 159198b6, it failed 4 times in 12, each time for [a takeover of 10.2 s](bugs/new-leader-that-is-cut-off-keeps-the-lead-longer.md).
That needs a folder and several controllers, as the failure in CI had, but nothing proves that it was the same. The test's message now has the broken rules on one line.

**Should the short form time a takeover?** For a few commits (from 41d602e4) it asked only that one comes. A second model objected that the limit had just caught a real bug. The records bear that out, so the limits are back.

| the slowest takeover of each run, after | runs | median | most |
|---|---|---|---|
| a kill | 72 | 4.12 s | 4.84 s |
| a pause | 28 | 4.16 s | 4.53 s |
| a cut from the store | 72 | 4.21 s | 4.39 s |
| a cut, on S3 | 14 | 4.30 s | 4.39 s |
| a cut, on a folder, before the fix | 12 | 8.23 s | 10.28 s |
| the same, after it | 46 | 8.17 s | 8.39 s |

A takeover is made of timers, so crowded cores hardly move it. But a new leader also flushes its note, and a disk can stall for seconds. So the controllers' folders are now in memory, as the store was. No fault lost by that, since a killed node keeps its page cache anyway.

## What was promised and not checked

The design's ten promises all had rules, but for the sixth, which is speed. These of the manual had none.

| promise | now |
|---|---|
| A token has just its rights. | Five tokens ask 34 requests, 147 times in all. A token is not sent the writes that it may make. |
| Another team's batches, clusters and uploads seem not to exist, and cannot be touched. | The same requests, the lists, and a batch that names the other's upload. The cluster must stand still through all that. |
| Teams share no trunk, and may use one name. | Both run one prefix, whose guest prints its boot's random bytes. |
| A revocation cuts streams, and lasts. | Revoked tokens keep asking through all faults. One is revoked while a leader is paused, and asks that one as it wakes. Others are revoked before and after a backup that is then restored. |
| Caps and priorities | A team fills its cap with clusters of its own, queues two batches, and makes way. So the order needs no timing. |
| Weights | Two teams queue on drained hosts, which then open. No episode ends, so the rule holds at any reading, on any number of cores. |
| A move changes nothing, and a drained host gets nothing. | One caller drains its cluster's host again and again, which moves everybody's work under every older rule. Agents get SIGTERM too. |
| A saved cluster starts as a fork of itself. | It joins its session's family. |
| A damaged stored trunk costs only a boot. | A fault damages them all. |

**Still unchecked** are weights and priorities under faults, a drain's deadline, `--ephemeral`, `fail_fast`, `supersede`, owners' leases, and what is not about the farm: Compose, coverage, `why` and the page.

The short form has the new load only in its round without faults, and leaves out the two new faults. So its faults and their order are as they were. The planted cases now judge the undamaged record once, and not once each, which pays for 22 more of them.

**Where the check was wrong.** A cluster that was lost with its host rightly has no warp log, and says 404. And by reading, a controller on an empty disk would rightly begin a farm while the folder is away, so those two faults no longer meet.

## The runs

All had the debug build, on one AMD machine of 32 cores that others kept at a load of 100 to 700. None was on a quiet one.

| run | runs | broken |
|---|---|---|
| the short form on a folder, before the first fix | 12 | 4 late takeovers. Four more runs were void, since a guest's file was replaced under them. |
| the same, after it | 39 | 1, with [a branch that was forked late](bugs/branch-is-forked-late-after-a-change-of-leader.md) and a leaked draft |
| the short form on S3, and with one controller | 8 and 6 | none |
| 150 to 600 s of faults, other seeds, all three farms | 14 | [a stale read](bugs/batch-reads-as-running-after-its-end-was-told.md), [a missing warp log](bugs/verdict-lacks-its-warp-log-after-a-swapped-store.md), and three errors of the check |
| 47ede633 on a folder: 44 faults, 3,750 verdicts, 882 requests of teams, 17 drains | 1 | none |
| on S3: 52 faults, 3,605 verdicts, 735 requests, 11 drains | 1 | none |
| with one controller: 44 faults, 5,942 verdicts, 2,352 requests, 27 drains | 1 | none |

The late fork and the draft were mended after those last three, and the long form has not run since.

Once the check itself hung: strace, asked to end, waits for ever for a process that was killed during a delay. By hand that came 8 times in 8, and never in 10 once strace is killed instead.
It also took a cluster that a full store lists as `unreadable` for a caller's.

## Second opinions

| limit or test | opinion |
|---|---|
| `CANCEL_SECONDS = 4.9` | Right. The manual gives 5 s. The caller's time includes the leader's, so a reply that came sooner cannot have given up waiting. |
| `URL_SECONDS = 60` | Right, and exact, since it is read from the URL. The planted URL lasted an hour, and now 61 s. |
| `LEASE_SECONDS = 5` | Right. It is a fault's length, and outlasts the lease of 4 s. |
| `LATE_SECONDS = 6` | Right for fencing. On a folder the delay ends with strace, after at least 5.1 s, which is still past a lease. No write lands a minute late. |
| `SLOW_SECONDS = 0.3` | It replaced nothing. It is mild: the manual allows 4 s for a listing, and only pauses come near that. |
| `NOTICE_SECONDS = 30` | It is patience, and every answer meanwhile is judged, as in etcd's 5 s. But any 200 passed. **Now its body must be the earlier one.** |
| `CUT_TAKEOVER_SECONDS = 10` | **Too lax on S3,** where a cut leader loses the store too. That now has 6 s, like any other loss of a lease of 4 s. Both limits have a planted case. |
| `drain_host` may answer Schemathesis with 400 | **Weaker:** any good request could be refused. It is off that list, and a hook writes `45.0` as `45`. |
| `a_team_with_a_trunk_in_each_of_many_batches_still_gives_up_cores` | As strict for its rule: without that it gives `[4, 2]`. It no longer has rounds between the branches' ends, where the old assertion was not true. |
| `an_exception_of_several_lines_keeps_its_first` | The behaviour changed on purpose. **Weaker,** since the old test stood 1 ns from its edge, and the new a second. It now has both sides of the edge. |
| The rare failure, 1 in 7 and then 1 in 14 | The same assertion on a rarer failure, which it needs to pass 30 runs. **The old input had gone,** and is back: it must be called fixed after exactly 30. |
| The lanes' unit tests | The bounds on gain and cost are the same. **One case had gone,** that equal members end in a lane each with the fewest moves. It is back. |
| `a_dead_leader_costs_one_lease…` | It compared the lease with itself. It now has the same bounds in milliseconds. |
