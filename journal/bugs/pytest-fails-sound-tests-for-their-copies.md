# pytest failed sound tests for their copies

**Found by** the tester of the fixes to moves and clients, a model.

**How it showed.** A fork of a module fixture's cluster was blamed for its source's past. A copy that a child process removed "could not be checked".

**Cause.** [The fix that judges copies](pytest-passes-a-broken-assertion-in-a-copy.md) read a copy's past only if its source was watched, and a child kept its records in its own memory.

**Fix.** Every copy but a boot's has its past read. A child hands its records to the parent through a file.

**Test.** [Its script](../../reproducers/mended/pytest-fails-sound-tests-for-their-copies.sh), which showed the bug before the fix.

**Cost.** One more reading of a record for each such fork.
