# `syncfs` confirmed data whose write-back had failed

**Found by** a model that tested what guests store and compute. It returned 0, and the file was zeroes after a power loss.

**Cause.** Failed write-backs were recorded only for each file, and their pages count as clean.

**Fix.** They are also counted for the disk. Each open description samples that count, and `syncfs` reports it once, as with Linux's
`s_wb_err`.

**Test.** `syncfs_tells_each_descriptor_once_of_a_failed_write_back_and_a_reboot_forgets_it`.

**Cost.** None that is known. Speed was not measured.
