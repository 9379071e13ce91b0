# One 404 from S3 in an upload turned a pass into `cluster-failed`

**Found by** the tester of the record, a model.

**How it showed.** S3 answered one part with `NoSuchUpload`. The cluster's output was dropped.

**Cause.** A 404 became "not found" for writes as for reads, and agents try again only after "unavailable".

**Fix.** Every failure of a write is "unavailable".

**Test.** `an_upload_that_s3_forgets_is_worth_another_try`.

**Cost.** None.
