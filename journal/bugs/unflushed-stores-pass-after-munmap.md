# Unflushed stores to a shared file passed after `munmap`

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** A file was stored to and unmapped, and stayed open. A power loss spared the stores, and the run passed.

**Cause.** Stores counted while a mapping lasted, or as the file was closed.

**Fix.** A mapped file is at risk until it is flushed with no mapping, or has been closed for as long as a disk would wait.

**Test.** Its script, in `reproducers/mended`.

**Cost.** `msync` and then `munmap`, with no later flush, still count as unflushed, so such a run is `incomplete`.

**What failed, or was rejected.** Looking for dirty pages. Nothing tracks those on a shared volume.
