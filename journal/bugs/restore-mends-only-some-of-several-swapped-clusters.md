# A restore mended only some of several swapped clusters

- **Found by:** A tester of [that fix](restore-keeps-old-places-of-a-spread-cluster-and-fails-its-pass.md), a model.
- **How it showed:** Of twelve clusters, up to eleven kept their old places and failed. With a drain in the backup they hung instead. A batch's spread episode was never put right, and hung at the next drain.
- **Cause:** The first correction closed its hosts' links, which lost the other clusters' answers, and nobody asked again. Batches' clusters were not asked at all.
- **Fix:** A restored farm asks about every spread cluster whenever its hosts connect, and after a move that has failed. A swap closes no link. A move stops before its fence if a part that is to leave is not the one that it expects.
- **Test:** `a_restored_farm_asks_again_for_the_order_of_parts_if_a_link_breaks_first`. The tester's three scripts each passed three times; the batch and the drain have no test of their own.
- **Cost:** In a farm that was ever restored, a host that connects costs one call to each part of its spread clusters.

**Replaced.** A restored farm [no longer looks for clusters](../restores-against-moves.md). With the store lost this one is reported failed, and `farm/tests/restores.rs` requires that.
