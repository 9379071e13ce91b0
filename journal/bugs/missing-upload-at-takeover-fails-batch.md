# One upload that was restored late failed every episode of its batch

**Found by** the testers of the operator's tools and of the record, each, a model.

**How it showed.** A controller started before one large upload was copied back, and 200 of 200 episodes became `cluster-failed` within 10 s.

**Cause.** Only reviving a batch looked for its uploads. After a plain takeover each agent's 404 counted as the episode's own failure.

**Fix.** A launch that fails looks for the episode's files, and the batch waits for one that is gone. Loading and reviving share one path.

**Test.** `a_batch_waits_for_a_file_that_goes_missing_under_its_leader` and `batches_and_clusters_go_on_by_themselves_once_their_objects_are_back`, in `farm_storage.rs`.

**Cost.** One look at each of an episode's files after a failed launch.

**What failed, or was rejected.** Looking for every upload at each takeover: 40,000 of them in S3 would hold up the whole farm.
