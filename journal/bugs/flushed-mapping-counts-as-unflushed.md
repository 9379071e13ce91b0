# A flushed mapping of a shared file counted as unflushed

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** After `munmap`, `fsync` and `close`, a power loss made the run `incomplete`.

**Cause.** Each close of a file that had been mapped counted as a write.

**Fix.** [The same rule](unflushed-stores-pass-after-munmap.md).

**Test.** Its script, in `reproducers/mended`.

**Cost.** None.

**What failed, or was rejected.** Nothing.
