# A read-only disk on an agent failed the queue in seconds

**Found by** the tester of the operator's tools, a model.

**How it showed.** With ext4 remounted read-only under QEMU, 30 of 30 episodes got `cluster-failed`.

**Cause.** The disk still showed free blocks, so the host stayed open, and `EROFS` was not among the listed shortages.

**Fix.** Any I/O error of a host is the host's, but for those that come of an episode's file names. After a failure the agent tries a write, and reports no disk until one works. It also reads the mount's flag. The batch waits, and names the host.

**Test.** `farm_waiting::a_batch_waits_for_a_disk_that_takes_no_writes`. The script passes too.

**Cost.** An episode that meets an odd I/O error on every host now takes 30 attempts, or about four minutes, to fail.

**What failed, or was rejected.** The mount's flag alone was rejected: it misses a folder that is gone, and `EIO`. So was a write with each heartbeat, which a slow disk could make late.
