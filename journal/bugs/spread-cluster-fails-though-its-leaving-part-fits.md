# A spread cluster failed though its leaving part fitted

**Found by** a tester of the farm, a model.

**How it showed.** Two of its hosts were drained, one was free, and it failed at the first one's deadline.

**Cause.** All drained parts moved, or none.

**Fix.** Those that find a host move, and the nearest deadline chooses first.

**Test.** `of_two_drained_parts_the_one_with_a_deadline_takes_the_only_free_host`.
