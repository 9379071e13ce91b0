# A cancelled batch got one more verdict than it had episodes running

**Found by** the soak of `checks/`, in its fifth round on 8d9fc9c, by the rule `batch_end_is_final`.

**How it showed.** `cancel` answered while one host was frozen and another paused, and said that one episode was running. Two verdicts followed. A caller that waits for `running` to be 0 could have missed the last.

**Cause.** A trunk that is stopped gives its verdict to one of its branches. Those counted as waiting, and the trunk as nothing.

**Fix.** In a cancelled batch, each trunk that is still being stopped counts as running. The rule is unchanged.

**Test.** `farm_waiting::so_does_a_trunk_which_counts_as_running_until_then`, which reads 0 without the fix. **Cost:** none.
