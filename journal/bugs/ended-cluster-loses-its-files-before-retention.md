# An ended cluster's uploads were deleted before its results

**Found by** the tester of the operator's tools, a model.

**How it showed.** The file that its recording named was gone, up to half the retention early.

**Cause.** Only batches and live clusters counted as using files.

**Fix.** An ended cluster has a key that lists its uploads. No upload is deleted while one from an earlier format has none.

**Test.** `an_ended_clusters_uploads_are_in_use_for_as_long_as_its_results`.

**Cost.** A key for each ended cluster. After an upgrade, uploads may stay for one more retention.
