# What a dependency replaced was mounted as it was

- **Found by:** The tester of the latest fixes to verdicts, a model. Another model found the cases of folders, lost mounts and restart policies.
- **How it showed:** A service got a file's old contents if a job that it waited for had replaced it, as `sed -i` does. Tests passed on an old build whose folder had been moved aside, a mount inside a cleaned volume was gone, and a restart by policy or `relaunch` kept the old file. 9b1f49ad does the same.
- **Cause:** Mounts were made at the boot, and Docker makes them at each start. Docker was not run.
- **Fix:** Each start looks up every mounted part again, and mounts it anew, with the mounts in it, if its name leads elsewhere. A shared volume with mounts in it is brought up to date first.
- **Test:** `each_start_mounts_what_a_path_leads_to_by_then`.
- **Cost:** Such a start waits for the volume's lease.
- **What failed, or was rejected:** To mount only at the start would hide a waiting service's templates and files from listings, faults and copies. It was not built.
