# The upgrade refused a repeated `retry` or `shrink`

**Found by** the tester of the fixes to the farm, a model.

**How it showed.** Repeating a named one that 9b1f49ad had begun exited with 3.

**Cause.** A submission now names its finding's failure, and the comparison with the stored one kept that.

**Fix.** It is left out.

**Test.** Only the tester's script, by hand, since it needs that release's program.

**Cost.** None.

**What failed, or was rejected.** Nothing.
