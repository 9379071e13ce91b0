# A refused `FALLOC_FL_ZERO_RANGE` gave up the file's blocks

**Found by** a model that tried cases from public bug reports. The data was gone, and overwrites there failed too.

**Cause.** It punched a hole, and then allocated.

**Fix.** It reserves first, and zeroes with no release.

**Test.** `a_full_disk_lets_blocks_that_a_file_has_be_overwritten_and_zeroed`.

**Cost.** None that is known. Speed was not measured.
