# A sound store got no verdict from the rw-register workload

**Found by** a tester, a model.

**How it showed.** After one freeze of Redis, a large share of 60 runs was `incomplete`.

**Cause.** A transaction of unknown outcome has no reads, so its writes are blind, and only one order of them was tried.

**Fix.** A backtracking search tries the others, for lists too. See [one proof for all
histories](../one-proof-for-histories.md).

**Test.** `transactions_of_unknown_outcome_cost_a_serial_store_no_verdict` and
`a_few_blind_writes_are_tried_in_every_order`.
