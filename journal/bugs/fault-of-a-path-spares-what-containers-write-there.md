# A fault of a path spared what was written through an overlay

- **Found by:** A tester, which was a model.
- **How it showed:** With the folder of an upper layer full, a container still wrote there.
- **Cause:** The fault asked where the entry that the program had opened lay, which is in the overlay.
- **Fix:** A request meets the faults of [the place where its data is stored](../disk-ways.md#where-a-file-is).
- **Test:** `disk_ways::full`, `failing_reads`, `late_writes` and `layers`.
