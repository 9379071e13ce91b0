# A mount moved away with a renamed folder

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A job moved a folder aside, and a waiting service's mount in it went along, so that ran with the default configuration. The job also found the places of such mounts in its new volume. 9b1f49ad does the same. Docker was not run.
- **Cause:** Mounts in a shared volume were made at the boot, and a start did not ask where they were.
- **Fix:** They are put off until the start, and each start makes a mount again that has moved.
- **Test:** `a_mounts_place_is_made_at_each_start_and_no_sooner`.
- **Cost:** Faults, copies and the listing of templates do not see such a mount of a service that still waits.
