# A loop over an uncached mapping did not replay

**Found by** the tester of the fixes to Compose and guests, a model.

**How it showed.** The run passed with no notice, and its replay never came to the place where a timer had stopped it.

**Cause.** Since [mapped loads wait for the disk](mapped-loads-meet-no-disk-fault.md), `mprotect` bars absent pages by the books, which still had the old protection.

**Fix.** It bars them again once the books have the new one.

**Test.** [Its script](../../reproducers/mended/loop-over-an-uncached-mapping-does-not-replay.sh), which showed the bug before the fix.

**Cost.** One look-up for each region that `mprotect` changes.
