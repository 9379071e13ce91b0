# Failing reads spare a shared volume, and the run passes

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** Under `fail_reads`, `cat` of an own file met the fault, `cat` of the shared data succeeded, and the run passed.

**Cause.** `read` told the ledger of a shared volume, but BusyBox's `cat` uses `sendfile`, which did not. Nor did mappings, `mkdir` or `fallocate`. And a write under `O_DSYNC` counted as a flush of its whole file, so a power loss was not owed for earlier writes.

**Fix.** Reads that the kernel makes for a program, and new mappings of data, count as reads. A new folder and new blocks count as requests for room. A flush clears a file only if its range has all the pages, and a synchronous write puts nothing at risk.

**Test.** In `compose::ledger`, `sendfile_mkdir_and_fallocate_are_requests_for_a_shared_volume` and `a_synchronous_write_to_a_shared_volume_flushes_only_itself`. Mappings have none. No tester has tried to break the fix.

**Cost.** The rules lean to owing: a read counts though a disk might have had it cached, and a file that is flushed range by range stays at risk until it ages.

**What failed, or was rejected.** The first diagnosis, that no read was told of, was wrong. Still unseen: the first touch of a page that was mapped before the fault, and `statfs` under `full`.
