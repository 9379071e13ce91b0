# A late mount went unseen if one controller had the objects on its own disk

**Found by** a tester of the operator's tools, a model.

**How it showed.** A second controller led on its bare mount point, and the batch that it accepted was lost under the mount.

**Cause.** Both folders had the same path from the root of their file systems.

**Fix.** That of [the swapped folder](objects-folder-swapped-by-rename-loses-a-batch.md): a folder with no `v1/` is not the farm's, wherever it is.

**Test.** `nothing_is_stored_in_an_empty_folder_that_stands_in_for_the_farms`.

**Cost.** As there.
