# One spread cluster from `start` kept every batch waiting

- **Found by:** A tester of other models' fixes, which was a model. No release had it.
- **Cause:** [Each part of a busy cluster counted as a core](../slow-pauses.md#a-core-for-each-part). A caller's cluster may never end, so one could fill a small machine for good while it used one core.
- **Fix:** Only a batch's parts count so. A caller's count for what they use, as before.
- **Test:** `farm_queue::a_callers_spread_cluster_leaves_the_cores_that_it_does_not_use`. Without the fix it took 16 s and not 2, but was not seen to fail. The tester's script passes.
- **Cost:** A batch may crowd a caller's spread cluster, whose pauses can then pass 1 ms.
