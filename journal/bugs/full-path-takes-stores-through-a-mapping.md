# A full path took stores through a mapping

- **Found by:** A tester, which was a model.
- **How it showed:** With `full` on a `path`, a mapping of a sparse file there got 1 MiB of new blocks. A hard link from outside missed the fault too.
- **Cause:** A first store never asked for the faults of its path, and a request met only those of the name that it came by.
- **Fix:** The store asks, and gets `SIGBUS`. A request meets the faults of [the place where its data is stored](../disk-ways.md#where-a-file-is).
- **Test:** `disk_ways::full`.
