# A restarted service kept a replaced file

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A service that mounts one file never saw that a rename had replaced it, and passed.
- **Cause:** 483cc3d6 kept a folder on its service's disk if others mounted only files of it.
- **Fix:** That commit is undone, so [such a run is `incomplete`](power-loss-spares-a-partly-shared-folder.md) again.
- **Test:** Only the tester's script, by hand.
