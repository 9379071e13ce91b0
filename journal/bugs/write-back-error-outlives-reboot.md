# `fsync` failed on a healthy disk after a reboot

**Found by** a model that tested what guests store and compute. An error from before the power loss was reported after it.

**Cause.** The mark that nobody had heard of an error is in the inode, which outlasts a power-off.

**Fix.** The mark names its boot. So does the mark that a file was emptied, which Linux also keeps only in memory.

**Test.** `syncfs_tells_each_descriptor_once_of_a_failed_write_back_and_a_reboot_forgets_it`.

**Cost.** None that is known. Speed was not measured.
