# A full disk refused an overwrite of a file from `files`

**Found by** a model that tested what guests store and compute. It gave `ENOSPC` under the `full` fault.

**Cause.** A page of the base is charged at its first change, and the fault refused every charge.

**Fix.** The fault refuses only pages that hold no data yet. The cap still counts them all.

**Test.** `a_full_disk_lets_blocks_that_a_file_has_be_overwritten_and_zeroed`.

**Cost.** None that is known. Speed was not measured.
