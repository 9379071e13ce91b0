# Finding the tests that fail by chance

## The problem

CI refused a commit that had passed here, in `cgroup_memory`. On crowded cores that program failed 74 runs of 200, so one pass on a quiet machine had said little.

## What was run

All of it ran side by side on 32 cores, at a load of about 100.

| method | runs | found |
|---|---|---|
| Each C program of `guest/` under `lockstep run --repeat`, with no QEMU | 100, and 400 after the mends | [A cgroup's bug](bugs/cgroup-blames-the-next-caller-for-a-calls-pages.md) showed in a minute. `net_tcp` took a port of one family to be free in the other. |
| Those that need no root, on the host alone | up to 1,200 each, and some dozens for the slowest | Two races with Linux itself: a terminal's hang-up, 1 of 300, and `EAGAIN` from `openat2`, 1 of 168. |
| Only the Rust tests that are new since 9b1f49ad, or the newest 150 | 12 and 17 | A test of `retry` rested on the date's fraction of a second, 3 of 26. Free computing and a seed do not fix the date. |
| All Rust tests but the longest few | 10 | The cgroup's bug twice, and the hang below. |
| The Python tests, the checks and the reproducers | 8 each | The kill below. |

A breach of `no_leak` that showed twice under a load of about 100 was [a bug in the product](bugs/late-write-outlives-a-deletion-that-was-cut-short.md).

The cheap loops found the most. A whole run takes ten minutes to try each test once.

## Not explained

- `a_shortage_in_which_an_agent_first_starts_costs_no_episode` once hung for 600 s. Its farm wrote its ninth entry after 75 s, not the usual 14, and then no other. The same script then passed over 500 runs, 300 of them thirty at a time on three cores.
  We guessed that `up` waits for an orphan after `SIGTERM`, but none was left, and the second farm had begun. The test waits for two lost attempts, so it also hangs if a leftover keeps the disk under the 32 MiB that a host needs. That was not shown.
  It hung again much later, on crowded cores, and that time the cause was found: [a real bug](bugs/output-waits-for-itself-behind-the-reserve.md), which is fixed.
- In `test_every_promise_holds_under_faults[s3]` an agent once died of `SIGKILL` with no fault aimed at it. Others were killing their own processes then, and ids were reused quickly, so a stale id is our guess.
- At aad84e86 the long check on S3 saw one takeover of 6.075 s, against its bound of 6 s, after the leader was paused. Kubernetes' conformance tests filled all 32 cores meanwhile. Its 4,297 verdicts had no other breach. The bound was not changed.

None of these tests was changed.
