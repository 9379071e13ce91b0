# A late mount of the data folder lost the batches that came after it

**Found by** a tester of operations, a model.

**How it showed.** A controller started on the bare mount point of `--data`, and made a new store. After the mount it listed none of the farm's batches, and confirmed new ones that were gone at its next start.

**Cause.** The embedded store's file was opened once, and its path was never looked at again.

**Fix.** Before and after each read and commit, the open file's device and inode are compared with its path's. A leader also looks four times a second. If they differ, the term ends, and the file that is there now is opened.
While there is none the store is unavailable, and no new one is made.

**Test.** `only_the_file_that_the_next_start_will_find_is_the_store`, which renames files. The tester's script, which mounts, passes too.

**Cost.** Four calls of `stat` for each read and commit. Not measured.

**Limits.** What is accepted before the mount stays in the hidden file, since nothing tells that start from a first one. That was [mended later](batch-on-a-bare-mount-point-is-lost.md).
