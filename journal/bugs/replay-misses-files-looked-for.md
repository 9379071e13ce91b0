# Paths that were only looked for were not recorded

**Found by** the tester of kept trunks and searches, a model.

**How it showed.** After a program was installed earlier in `PATH`, a replay differed with no cause.

**Cause.** Only paths that were read went into a recording.

**Fix.** A recording has each path's first look, and a replay finds nothing where the run found nothing. [stand-ins.md](../stand-ins.md) has the design and its numbers.

**Test.** The tests of stand-ins in `replay.rs`. The reproducer passes.

**Cost.** As in that entry.
