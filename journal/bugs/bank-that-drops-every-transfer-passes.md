# A bank that dropped every transfer passed

**Found by** a tester, a model.

**How it showed.** The built-in workload passed such a store with 5 of 8 seeds.

**Cause.** Unchanged balances were doubted only if a read came before the very first transfer.

**Fix.** They are doubted if any transfer followed the first read. See [one proof for all
histories](../one-proof-for-histories.md).

**Test.** `each_key_is_read_back_by_a_read_that_shows_what_it_held`.
