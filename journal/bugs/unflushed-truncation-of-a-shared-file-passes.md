# A power loss spared an unflushed truncation of a shared file, and passed

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** A service cut a file on a shared volume and lost power. The cut stayed, and the run passed.

**Cause.** Only writes and names counted as unflushed.

**Fix.** A cut or a hole counts as a write.

**Test.** `a_truncation_is_unflushed_too_and_nothing_ages_in_a_freeze`.

**Cost.** None.

**What failed, or was rejected.** An `O_DSYNC` write still counts as a flush of its whole file. That needs ranges, and was not tried.
