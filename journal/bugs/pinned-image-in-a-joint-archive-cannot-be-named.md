# A pinned image in an archive of several could not be named

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** The refusal said to put the digest in the file's name, and came again after that.

**Cause.** The file's name counted only if it fitted one image.

**Fix.** Of those that it fits, the one with the wanted name is taken.

**Test.** Its script, in `reproducers/mended`.

**Cost.** None.

**What failed, or was rejected.** Nothing.
