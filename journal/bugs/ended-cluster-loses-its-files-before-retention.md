# An ended cluster's uploads were deleted before its results

**Found by** the tester of the operator's tools, a model.

**How it showed.** The file that its recording named was gone, up to half the retention early.

**Cause.** Only batches and live clusters counted as using files.

**Fix.** An ended cluster has a key that lists its uploads. No upload is deleted while one from an earlier format has none. A search that lets go of a recording keeps to that too, and first looks up what earlier leaders' batches use.

**Test.** `an_ended_clusters_uploads_are_in_use_for_as_long_as_its_results`, and `a_recording_stays_while_a_batch_that_ended_under_an_earlier_leader_has_it`.

**Cost.** A key for each ended cluster. After an upgrade, uploads may stay for one more retention.
