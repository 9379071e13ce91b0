# A patch of `node-labels` removed the zone's label

- **Found by:** A tester, which was a model.
- **How it showed:** With kind's usual file for an ingress, no node had its zone's label.
- **Cause:** The zone was put into the flag before the patches replaced it.
- **Fix:** It is added after them. See [the design](../other-tools-input.md).
- **Test:** `a_patch_of_a_nodes_labels_keeps_its_zone`.
