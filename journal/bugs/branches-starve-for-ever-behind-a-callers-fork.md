# Branches stood still for ever behind a caller's fork

**Found by** a tester of [the fix to `real_limit`](standing-still-for-memory-uses-up-real-limit.md), a model.

**How it showed.** On a host that was short of memory, a caller had left a fork running. A batch's branches got 0.25 s of cluster time in 60 s, and `collect` hung.

**Cause.** The copy with the lowest id went on while all others stood still, and a caller's need never end. Until that fix, a `real_limit` ended the wait, as `incomplete`.

**Fix.** A batch's copy is spared before a caller's.

**Test.** `no_branch_waits_for_a_callers_fork_to_end`, of the order alone.

**Cost.** While memory is short, callers' forks hardly advance until the host has no running branch. One caller's fork can still hold back another's.
