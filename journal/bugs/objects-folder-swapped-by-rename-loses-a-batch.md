# A batch loses its objects if their folder is swapped by a rename (open)

**Found by** a model that mended late mounts.

**How it shows.** An empty folder stands in for `--objects`, a batch is accepted, and the real folder is renamed back. The batch says that it cannot go on, until the two folders are merged.

**Cause.** The store knows a folder by its path in its file system, which a rename does not change. An empty one there counts as objects that are lost for good.

**Considered.** Refusing every folder with no mark. A farm whose objects are really lost would then wait for a person, where it now goes on.

**Test.** `reproducers/open/objects-folder-swapped-by-rename-loses-a-batch.sh`, which is expected to fail.
