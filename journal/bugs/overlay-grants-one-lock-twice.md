# An overlay granted one exclusive lock twice

**Found by** a model that tried cases from public bug reports. It took two hard links in an upper layer that was mounted again.

**Cause.** Each name got an inode of its own, and locks live there.

**Fix.** A file of the upper layer that has several names remembers each overlay's inode for it.

**Test.** `an_overlay_has_one_lock_for_all_names_of_a_file` in `mount_lifetimes.c`.

**Cost.** None that is known. Speed was not measured.
