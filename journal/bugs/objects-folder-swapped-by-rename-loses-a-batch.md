# A batch lost its objects if their folder was swapped by a rename

**Found by** a model that mended late mounts.

**How it showed.** An empty folder stood in for `--objects`, a batch was accepted, and the real folder was renamed back. The batch said that it could not go on, until the two folders were merged.

**Cause.** The store knew a folder by its path in its file system, which a rename does not change. An empty one there counted as objects that are lost for good. A folder at a new path was not checked at all.

**Fix.** Once a store has a mark, a folder with no `v1/` is not the farm's, wherever it is. `v1/` is made before the first mark is committed, so that a crash between the two locks nobody out.

**Test.** `nothing_is_stored_in_an_empty_folder_that_stands_in_for_the_farms`.

**Cost.** A farm whose objects are all lost stores nothing until someone makes `v1/mark`, as its error says. It used to go on by itself.

**Rejected.** The folder's inode would let an emptied folder go on, but misses a swap of `v1/` itself, and changes with a disk. Asking for the mark itself would hold up a copy that has brought only uploads back.
