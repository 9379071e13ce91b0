# A lent file had two links and another device

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** gzip refused it.
- **Cause:** 483cc3d6 kept a folder on its service's disk if others mounted only files of it.
- **Fix:** That commit is undone, so [such a run is `incomplete`](power-loss-spares-a-partly-shared-folder.md) again.
- **Test:** Only the tester's script, by hand.
