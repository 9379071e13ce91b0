# A wipe that spares what `unlink` or `lseek` finds passes

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A database told its first start by the result of such a call, and never began blank.
- **Cause:** Only lookups, reads and `mkdir` count as finding what was spared.
- **Fix:** Any change to a shared volume makes a `wipe` owed, unless the mount is [declared](../compose-declarations.md) `spared`. A program that removes its stale lock file, or a logger that seeks to its end, makes the same calls as that database, so no rule on calls could tell them apart.
- **Test:** `compose::spared::a_wipe_is_owed_for_each_change_that_another_service_sees_unless_its_mount_is_spared`.
