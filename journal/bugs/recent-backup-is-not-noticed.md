# A recent backup was not noticed, and later results were swept

**Found by** the tester of the operator's tools, a model.

**How it showed.** A store from a few seconds earlier was put back. Nothing was logged, and all 15 objects of a later batch were deleted at their retention.

**Cause.** The mark rose only at a sweep, every ten minutes.

**Fix.** On etcd the log brings the batch back. On any store the mark now rises before a submission is confirmed, and once a second while objects are stored.

**Test.** `a_copy_of_the_store_from_just_before_a_batch_is_noticed`, and the same for a result.

**Cost.** One more commit, read and write for each submission, and for each second of work. Not measured. A copy from within the last second before a controller died, with no submission after it, is still not noticed.
