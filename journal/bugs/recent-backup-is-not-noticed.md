# A recent backup was not noticed, and later results were swept

**Found by** the tester of the operator's tools, a model.

**How it showed.** A store from a few seconds earlier was put back. Nothing was logged, and all 15 objects of a later batch were deleted at their retention.

**Cause.** The mark rose only at a sweep, every ten minutes.

**Fix.** On etcd the log brings the batch back. On any store the mark now rises before a submission is confirmed, before a caller is given a verdict, a finding or the end of its own cluster, and once a second while objects are stored.

**Test.** `a_copy_of_the_store_from_just_before_a_batch_is_noticed`, and `a_copy_of_the_store_is_noticed_once_a_caller_has_read_a_result_that_it_lacks`.

**Cost.** One more commit, read and write for each submission, each reading of new verdicts, each new finding, each end of a caller's cluster, and each second of work. Not measured.

**What failed.** Raising it only once a second missed a copy from the last second before a controller died.
