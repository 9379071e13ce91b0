# One unreadable object kept the whole farm down

**Found by** the tester of the operator's tools, a model.

**How it showed.** One submission gave `EACCES`. The controller began and dropped 129 terms in a minute.

**Cause.** Every error but "not found" was an outage, which ends a takeover.

**Fix.** A read that is refused twice, while the mark can be read before and after, is that object's damage. Refused means S3's 403, or `EACCES`, `EIO` and the like. Anything else is an outage, and is waited out. For a submission or an episode any error counts, since its owner only waits.

**Test.** `an_unreadable_submission_strands_only_its_batch_and_only_for_so_long`.

**Cost.** Three more reads after a refused one.
