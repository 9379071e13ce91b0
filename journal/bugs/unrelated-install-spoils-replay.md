# Installing an unused library, user or module lost a replay

**Found by** the tester of the known issues, a model.

**How it showed.** A Python program's replay ended with 3 after any such install.

**Cause.** Only digests of `ld.so.cache`, the accounts and folders' listings were kept.

**Fix.** A recording carries those, and the replay is given them. [stand-ins.md](../stand-ins.md) has the design and its numbers.

**Test.** The tests of stand-ins in `replay.rs`. The reproducer passes.

**Cost.** Results show which libraries their host had.
