# A cancelled batch got one more verdict than it had episodes running

**Found by** the soak of `checks/`, in its fifth round on 8d9fc9c, by the rule `batch_end_is_final`.

**How it showed.** `cancel` answered while one host was frozen and another paused, and said that one episode was running. Two verdicts followed. A caller that waits for `running` to be 0 could have missed the last.

**Cause.** A trunk that is stopped gives its verdict to one of its branches. Those counted as waiting, and the trunk as nothing.

**Fix.** In a cancelled batch, each trunk that is still being stopped counts as running. The rule is unchanged.

**Test.** `farm_waiting::so_does_a_trunk_which_counts_as_running_until_then`, which reads 0 without the fix. **Cost:** none.

**A second opinion on the rule,** by a model that did not write it. It allowed as many late verdicts as the reply said were running, so a farm that went on and said so would have passed.
A cancellation waits 5 s, so the rule now allows none if the recorder's own clock shows a quicker reply. Only after a full wait does the reply's count apply, as a promise that the farm is held to.
`verdict_that_a_quick_cancel_calls_running` plants the difference.
