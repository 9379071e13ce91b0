# pytest passed a child's copy, and an assertion that broke again

**Found by** the tester of the fixes to moves and clients, a model.

**How it showed.** A broken assertion passed in a copy that a `multiprocessing` child made, and in a saved cluster that had broken it before.

**Cause.** A child's watches died with it, and an assertion was excused by its name.

**Fix.** A child hands over the records of the clusters that it removes. An assertion is excused only while its `times_false` has not grown.

**Test.** [Its script](../../reproducers/mended/pytest-still-passes-some-broken-assertions.sh), which showed the bug before the fix.

**Cost.** None measured.

**What failed, or was rejected.** A cluster that a child makes and never removes is still not judged. The finder's third case [is open](pytest-misses-a-farm-from-getfixturevalue.md).
