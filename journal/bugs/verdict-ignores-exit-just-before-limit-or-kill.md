# An exit just before `limit` or a fault got the wrong outcome

**Found by** a model that tested network. A verdict member that exited with 0 within one latency of `limit` gave `timeout`; of its own kill,
`fail`; of another fault, `pass`.

**Cause.** Other parts hear of an exit one latency late, and `settle` made up for that only for failures.

**Fix.** A pass compares its faults and forks with the time of the last exit. After a stop at the limit or a kill, each part speaks for its
own verdict members, and the gravest word counts. Among equals the first member is named, on any placement.

**Test.** `an_exit_just_before_the_limit_or_a_kill_counts_on_any_placement` and `a_fault_that_came_after_the_last_exit_has_not_happened`.

**Cost.** None.

**Not taken.** Stopping one latency after the limit would have changed every timeout's clock.
