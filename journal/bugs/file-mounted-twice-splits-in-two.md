# A file that was mounted twice split in two

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** Writes by one path never showed by the other.
- **Cause:** 483cc3d6 kept a folder on its service's disk if others mounted only files of it.
- **Fix:** That commit is undone, so [such a run is `incomplete`](power-loss-spares-a-partly-shared-folder.md) again.
- **Test:** `a_file_that_another_service_mounts_alone_is_a_plain_file_of_its_folder`. The undoing landed with no run of the tester's script, though this entry claimed one. That was run later, and passes. The test was not run on 483cc3d6.
