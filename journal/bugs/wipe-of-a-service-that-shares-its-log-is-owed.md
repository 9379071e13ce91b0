# A `wipe` of a service that shares only its log was owed

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** The run was `incomplete`, and had passed in 9b1f49ad.
- **Cause:** [Any change to a shared volume](wipe-that-spares-a-shared-volume-passes.md) was taken for the member's state.
- **Fix:** The `wipe` is owed if the member had changed nothing on its own disk, or if a program there later finds what it had changed on the volume: it opens the file for reading, asks for its status, or lists the folder. Otherwise the member cannot tell the run from one in which that was wiped too.
- **Test:** `a_wipe_is_owed_only_if_its_member_finds_again_what_it_had_shared`.
- **Cost:** Each change to a shared volume adds its inode to a table. Not measured.
- **What failed, or was rejected:** To delete what the member wrote would take the backup from a test that restores it, which 9b1f49ad promised to keep.
- **Not covered:** Such a restore looks just like a database that kept its rows, so it still needs `optional = true`. So does a logger that asks for its old file's status.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
