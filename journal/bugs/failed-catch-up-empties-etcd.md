# A catch-up from a damaged log emptied etcd

**Found by** the tester of the operator's tools, a model.

**How it showed.** After the manual's recovery, as few as 0 of 151 batches were left.

**Cause.** The snapshot, which begins by deleting every key, was written before the later entries had been read.

**Fix.** All is read and checked before the first write. The head says that a store is torn until it is restored, and such a store never begins a log.

**Test.** `a_damaged_log_leaves_the_store_as_it_was` and `a_store_whose_restoring_was_cut_short_does_not_begin_a_log`.

**Cost.** A field in the head.
