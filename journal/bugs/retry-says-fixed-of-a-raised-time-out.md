# `retry` said `fixed` of a raised time-out

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** Sentinel's `down-after-milliseconds` went from 5 s to 7 s in `examples/hunts`. `retry` said `fixed`, with a luck of 8e-18, and a search of the same file found the failure again in seconds.

**Cause.** A shrink leaves each fault just long enough for the old programs, and a retry moved faults but never lengthened one.

**Fix.** The new programs also get the faults at greater lengths, together and one by one: first the longest that the sweep allows, and then lengths between. Delays, losses and clock steps are drawn afresh too. A failure with no drawn fault gets the file's own faults.

**Test.** `evidence::a_longer_time_out_is_a_fix_only_if_no_fault_may_last_so_long` and `findings::a_time_out_is_raised_far_enough_only_if_no_delay_may_reach_it`.

**What failed.** A model that tested the first fix got `still_fails` for two true fixes, and `fixed` for a time-out raised past one delay.

| mistake | now | test in `evidence.rs` |
|---|---|---|
| A written fault got the length of the longest like it | The file's faults run as they are written | `a_written_fault_is_not_given_the_length_of_another` |
| Two faults that overlap got the `lasting` of a sweep that draws one | One sweep must allow the plan's kinds, members, number, overlap and lengths | `no_plan_mixes_the_rules_of_two_sweeps` |

**Cost.** One more run of the new programs for each, if a fault has a length, and another if it has a size, for each sweep that allows it.
