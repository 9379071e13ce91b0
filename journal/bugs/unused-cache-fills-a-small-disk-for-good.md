# An agent's cache never gave way to a full disk

**Found by** the tester of the operator's tools, a model.

**How it showed.** After five builds of a 60 MiB file on a disk of 300 MiB the host got no more work, or failed it.

**Cause.** Files were dropped only before a fetch, and only past `--cache`.

**Fix.** Four times a second, unused files are dropped while they hold more than is free, or while the disk is short. Idle kept trunks go next. A fetch that fails drops all unused files and is tried once more.

**Test.** `files_that_nothing_uses_give_way_on_a_small_disk`.

**Cost.** A host whose disk is short fetches and boots anew for each episode.

**What failed, or was rejected.** Counting unused files as free would have admitted work whose output then met a full disk.
