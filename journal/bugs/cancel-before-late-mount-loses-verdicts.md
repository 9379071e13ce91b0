# A cancel before a late mount lost every confirmed verdict of the batch

**Found by** the tester of the operator's tools, a model.

**How it showed.** A controller started before its objects were mounted, and a stranded batch was cancelled. After the mount, 0 of 54 verdicts could be collected.

**Cause.** The ended batch was packed into the bare mount point, and its keys were deleted. New submissions, uploads and results went there too.

**Fix.** The store's mark records where the folder is within its own file system. While the folder has no mark and is elsewhere, nothing is written or deleted. Apart from that, an ended batch is packed only while its submission is there, which covers folders that are swapped by renaming and stores that have recorded no place yet.

**Test.** `nothing_is_stored_where_a_late_mount_would_hide_it` in `farm_objects.rs`, on both stores, and `verdicts_are_not_packed_while_their_batchs_objects_are_away`.

**Cost.** One `stat` for each write to a folder. If the mounted disk is gone for good and none takes its place, someone must make `v1/mark`. [A swap by a rename](objects-folder-swapped-by-rename-loses-a-batch.md) was mended later.

**What failed, or was rejected.** Refusing every write while the mark is missing would stop a farm whose objects are really lost. Asking whether the folder is a mount point fails under systemd, whose `ReadWritePaths` makes it one either way.
