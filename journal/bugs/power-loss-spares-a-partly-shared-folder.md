# A power loss spares a folder of which another service mounts a part

**Found by** the tester of the clients and connectors, a model.

**How it showed.** If one service mounts a folder and another mounts any path in it, a power loss takes no unflushed write anywhere in that folder, and the run is `incomplete`.

**Cause.** The outermost path is one shared volume, and those have no disk.

**Fix.** None: it is open. [Mappings there were mended](one-mounted-file-makes-a-whole-folder-shared.md), and that entry says why the volume was not split.

**Test.** `reproducers/open/power-loss-spares-a-partly-shared-folder.sh`.

**An attempt, undone.** 483cc3d6 shared only the files that others mount. That [lost writes](file-mounted-twice-splits-in-two.md) and gave [a false pass](restarted-service-keeps-a-replaced-file.md).
