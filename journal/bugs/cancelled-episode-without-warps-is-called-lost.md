# A cancelled episode with no warp log was called lost

- **Found by:** The tester of the farm and its tools, a model.
- **How it showed:** With `--keep-warps`, a host died as its batch was cancelled. `collect` blamed the object store.
- **Cause:** A missing log was excused only for `cluster-failed`. `backup` had the same mistake.
- **Fix:** `collect` excuses it for an `incomplete` episode that lost a host or never warped. `backup` goes by what the ending says was handed in.
- **Test:** `a_warp_log_that_went_with_a_cancelled_episodes_host_is_no_damage`.
