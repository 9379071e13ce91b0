# A batch that was accepted on a bare mount point was lost

**Found by** a model that reviewed the design. It is what [an earlier fix](late-mount-of-the-data-folder-loses-batches.md) left.

**How it showed.** A controller started before its `--data` was mounted, and confirmed a batch. After the mount, no batch had that id.

**Cause.** An empty place meant a new farm. So did an empty etcd with an empty folder or bucket, and any store was served with any objects.

**Fix.** [A farm has an identity](../farm-identity.md), which each controller notes elsewhere.

**Test.** `farm_identity.rs`, and `an_empty_bucket_is_taken_only_for_a_new_farms`. That began on SeaweedFS, where it failed without the fix, but is on a mock since that server can take over a minute to start on crowded cores.
