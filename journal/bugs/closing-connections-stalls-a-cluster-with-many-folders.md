# Closing forwarded connections stalls a cluster with many folders

**Found by** a tester of [the checks of seals](exec-in-a-cleaned-cluster-passes.md), a model. It was a regression of that fix.

- **It shows** with 20,000 folders in a member's `files` and a pool of 300 forwarded connections. Closing them took so long that a living `hold` lost its lease.
- **Cause:** Each channel's end checked every folder, on the part's only thread.
- **Fix:** Only a command's end does, once for each turn. A connection's data has been passed on by then anyway. A running part also checks now and then, and each seal rests 200 times as long as that took, up to a minute.
- **Tests:** `images::one_that_only_runs_fails_too` for the routine check. The tester's script passes. It is not in the project, since it shows the stall only on a crowded machine.
- **Cost:** about 0.5% of a core at most for each tree that running clusters share. A connection may be answered from a cleaned tree until the next check.
