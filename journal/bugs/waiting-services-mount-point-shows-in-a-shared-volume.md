# A waiting service's mount point shows in a shared volume

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A job's `mkdir` failed, and a generator was skipped, since the name was there already. 9b1f49ad does the same. Docker was not run.
- **Cause:** Mounts are made at the boot, and Docker makes them at the start.
- **Fix:** Until its start, [only the service itself sees those places](../compose-declarations.md#mount-points).
- **Test:** `compose::declared::the_places_of_a_services_mounts_show_in_a_shared_volume_only_from_its_start`, and the two tests after it for the three faults of the first attempt.
- **What failed, or was rejected:** Such mounts were put off until the start. A tester, a model, then showed that a template in one never ran and its run passed, that `exec` wrote beneath it, and that its place counted as an unflushed write. It was undone.
