# An uncached read of a read-only shared volume evaded a fault

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** A service dropped its cache and read all its data under `fail_reads`, and the run passed.
- **Cause:** Whatever had once been read through a read-only mount was taken for cached.
- **Fix:** Every read counts, unless the mount is [declared](../compose-declarations.md) `spared`.
- **Test:** `compose::spared::a_disk_fault_is_owed_for_each_call_that_meets_it_on_a_disk_unless_its_mount_is_spared`.
