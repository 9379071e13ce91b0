# A kept trunk outlived a store through a mapping to a host's file

- **Found by:** A model, by reading, after [the shelf's like bug](shelf-misses-stores-through-a-mapping.md).
- **How it showed:** A script kept a file of `/usr/src` mapped, and stored to it between two runs. The second came from the kept trunk, and printed the old word. So on ext4, and on `tmpfs`.
- **Cause:** The agent's check, its digests for recordings and its list of telltales went by the time of change alone.
- **Fix:** The agent writes a file's dirty pages back before it takes its digest, as the shelf does. Where that cannot be done, it reads the file at each check and compares digests, and remembers no telltales.
- **Test:** `a_store_through_a_mapping_drops_a_trunk_that_read_the_file`, and the same `_on_tmpfs`. The telltales' part has none.
- **Cost:** A trunk's first copy waits for the digests, which the end of a run did already. Where system folders are on `tmpfs`, squashfs, NFS or ZFS, each run hashes the files that it read two or three times. Not measured.
- **What it left:** [A store just before the agent's first look](store-just-after-a-first-reading-leaves-a-trunk-stale.md).
