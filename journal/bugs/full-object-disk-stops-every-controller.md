# On etcd, a full object store kept every controller from leading

**Found by** the tester of the operator's tools, a model.

**How it showed.** Finished results could be neither collected nor deleted.

**Cause.** A term begins with a write to the log, and deleting takes a commit.

**Fix.** In a folder the log has a reserve of 1 MiB, which it gives up piece by piece. Nothing else is written until that is whole again. A controller that cannot write at all still shows what has ended.

**Test.** `deleting_a_batch_frees_a_full_disk`, on etcd.

**Cost.** 1 MiB of disk. S3 has no reserve, so at its quota the farm can only be read.
