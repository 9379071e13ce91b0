# An emptied etcd forgot a farm if another's prefix was under its own

**Found by** a tester of the operator's tools, a model.

**How it showed.** With `/lockstep` and `/lockstep/staging` on a new etcd, the outer farm led with no batches.

**Cause.** Every key under the prefix counted as the farm's, so the store was taken for one of format 1. Snapshots also copied the other farm's keys, and a restore replaced them.

**Fix.** The store lists its own keys and folders. Only those are counted, copied, deleted, or restored from an earlier snapshot. A debug build asserts that each logged key is on the list.

**Test.** `keys_of_a_farm_with_a_longer_prefix_are_neither_counted_nor_restored`.

**Cost.** 17 reads at once for a snapshot, where there were two. A prefix that is one of the outer farm's folders still clashes.
