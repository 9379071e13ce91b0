# A bind-mounted file lost its data when its source was replaced

**Found by** a model that tested what guests store and compute. The mount read as empty, and each later write was thrown away at its close.

**Cause.** A file with no name and no open description counted as unreachable, so its dirty pages were dropped. A mount's root reaches it
too.

**Fix.** Every directory entry, and each layer of an overlay's inode, holds its file through `Held`. The file is trimmed when the last of
those goes. A drop only queues that work, with its time, and `catch_up` does it, so no drop touches the disk under a borrow.

**Test.** `a_mounted_file_outlives_its_name` in `mount_lifetimes.c`, and `what_an_exit_closes_ages_from_then`.

**Cost.** None that is known. Speed was not measured.

**Not taken.** Counting a mount as an open would have changed when leases are granted, and missed overlays.
