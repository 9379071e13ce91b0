# A restarted service kept a replaced file

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A service that mounts one file never saw that a rename had replaced it, and passed.
- **Cause:** 483cc3d6 kept a folder on its service's disk if others mounted only files of it.
- **Fix:** That commit is undone, so [such a run is `incomplete`](power-loss-spares-a-partly-shared-folder.md) again.
- **Test:** `each_start_mounts_what_a_path_leads_to_by_then`, which also has [a restart by policy](file-that-a-dependency-replaces-is-mounted-old.md). The undoing landed with no run of the tester's script, though this entry claimed one. That was run later, and passes. The test was not run on 483cc3d6.
