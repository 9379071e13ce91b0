# A store that refused all writes counted as recovered

**Found by** a tester, a model.

**How it showed.** Redis came back as a read-only replica, and passed `recovers_within`.

**Cause.** A `cas` was a write from its call on, even if it then replaced nothing.

**Fix.** An operation that ends with no change stops being a write. See [one proof for all
histories](../one-proof-for-histories.md).

**Test.** `a_refused_swap_is_no_recovery`.
