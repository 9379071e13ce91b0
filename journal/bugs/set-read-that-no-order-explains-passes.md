# A read of a set that no order explains passed

**Found by** a tester, a model.

**How it showed.** A set in two shards returned B without A, though A was acknowledged before B was sent. It passed as
`linearizable`.

**Cause.** The checker sought an order for each element alone, and so did its property test. Empty dequeues and polls
likewise owed nothing.

**Fix.** Reads must form a chain, and hold all that was there when any of their elements was sent. A linearizable queue
or log may seem empty only if it can be. See [one proof for all histories](../one-proof-for-histories.md).

**Test.** `specified::sets`, `queues` and `logs`, which search all orders.
