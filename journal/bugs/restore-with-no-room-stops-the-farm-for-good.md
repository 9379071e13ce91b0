# A restore with no room stopped the farm for good

**Found by** a model that tested the store, restores and backups. No batch could be deleted to make room, and `--as-it-is` was refused.

**Cause.** It replaced the state with an empty stand-in before it copied anything.

**Fix.** It checks a folder's room first, and keeps the state while it copies. If a copy fails all the same, it deletes what it added and lifts its halt. `--as-it-is` gives up one that was killed.

**Test.** The script of this name, and the failing requests of `a_restore_over_a_farm_that_has_moved_on_happens_once_and_whole`.

**Cost and limits.** A bucket's quota was not tried.
