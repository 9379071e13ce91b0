# Restoring an earlier backup first took a later one's findings

- **Found by:** The tester of the operator's tools, a model. It came with [the ranks of snapshots](search-on-a-restored-store-forgets-its-latest-snapshot.md).
- **How it showed:** Monday's backup was restored by mistake, and then Tuesday's, whose running search had a finding. That was gone, and `collect` exited with 0.
- **Cause:** The snapshot with the highest rank was taken. The leader on Monday's copy had stored one of a later generation, which had grown from Monday's state.
- **Fix:** Each leader draws a line, and a snapshot lists the lines before it and where each was left. Only one that has grown from the snapshot that the store names can replace it.
- **Test:** `what_an_earlier_backup_stored_of_a_search_does_not_replace_a_later_ones_findings`. The tester's script passed too.
- **Cost:** One field in a batch's record, and about 60 bytes in a snapshot for each change of leader.
- **The test's own race:** It failed in 3 of 40 crowded runs, in the helper that restores a backup. A test's term can end with a commit still on another thread, which then changed the head between the helper's read and its swap. A stopped controller leaves none. The helper now takes a term first, which fences that write, and no assertion changed: 0 of 100.
