# An etcd that was both full and old denied confirmed batches

**Found by** the tester of the operator's tools, a model.

**How it showed.** A confirmed batch gave 404.

**Cause.** A farm that cannot be written was shown from etcd, with no look at the log.

**Fix.** It is shown from a copy in memory, to which the log is applied, and only while the head stays the same.

**Test.** `a_store_that_cannot_be_written_is_shown_with_all_that_its_log_has`.

**Cost.** That copy, and two reads of the head for each request.
