# An ending that the object store took in late brought a deleted cluster back

**Found by** a reading of the code, by a model, after a tester saw such objects stay for 72 s.

- **The objects do go,** at the first sweep for strays after they are `--retention` old. That is by design.
- **It showed** in unit tests. A cluster's status landed after its batch was deleted, and a new batch took the name: the cluster could be read again, as the new batch's.
  A lost attempt could too, if an earlier leader had begun to store its ending. No list of verdicts had either.
- **Cause:** An ended cluster counted if any batch had the name in its stored status.
- **Fix:** The stored status has its batch's stamp. A batch's cluster that is discarded while its ending may be on its way gets a key under `void/`, which goes with the batch.
- **Tests:** `farm::tests::late_writes`, which also see the sweep delete the objects.
- **Cost:** One read of the store for each request about a batch's ended cluster, and a key for each such discard. Earlier builds ignore both additions. Not measured.
- **Limit:** A status that an earlier build stored has no stamp, and goes by the name.
