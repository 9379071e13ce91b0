# An old copy of the objects under a late mount took results

**Found by** a tester of operations, a model.

**How it showed.** The objects were copied to a larger disk, which was mounted over their old folder. At a later boot the mount was late. A batch was confirmed in the old copy, and its results were lost once the mount came.

**Cause.** Any `v1/mark` outweighed the mount that the store remembered.

**Fix.** The store's mark notes the least count that its own folder has: the last that was found there, or the first that was put there after a move.
A folder on another mount whose `v1/mark` and `last-mark` are both this farm's and lower is refused. Deleting the second is the way to go on from it.

**Test.** `a_folder_on_another_mount_is_the_farms_unless_it_is_an_old_copy`, which edits the remembered mount. The tester's script, which mounts, passes on both stores.

**Cost.** One field in the mark. Each check of the folder, which comes before and after a write, reads one small file. Not measured.

**Limits.** A copy at the same path within its file system as the farm's own is taken. One that has no `last-mark`, as of 82a61bc, [was too](old-copy-with-no-last-mark-takes-results.md).

**Rejected.** Comparing with the store's present count. On a full disk the raises do not reach the folder, so the move to a larger disk would itself be refused.
