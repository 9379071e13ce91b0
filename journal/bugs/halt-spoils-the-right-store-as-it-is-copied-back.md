# A controller's halt spoilt the right store as that was copied back

**Found by** a model, the tester of the fixes to the store and the guards. After `cp -au` the farm stayed halted, and `--as-it-is` then dropped a confirmed batch. It came with [a fix](controller-that-knows-of-a-rollback-stops-only-itself.md), and was never released.

**Cause.** The halt was an entry of the old copy's log, and so had the name of the first entry that was missing.

**Fix.** The controller leaves an empty object beside the log, whose name is the position that it has seen. Leaders and followers find it in the listings that they make anyway, and serve no state that lacks that position. So it stops counting once the right log is back, or a restore has gone past it.

**Test.** `a_refusal_of_an_old_copy_leaves_nothing_in_the_way_of_the_right_store`.

**Cost and limits.** A controller that knows no better still leads on an old copy and writes entries there, which must then be overwritten. To halt only while the log is seen to grow was rejected, since a copy under way grows too.
