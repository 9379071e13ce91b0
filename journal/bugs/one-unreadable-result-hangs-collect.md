# One unreadable result hung `collect`

**Found by** the tester of the operator's tools, a model.

**How it showed.** `collect` saved none of 19 intact results, and still ran after 90 s.

**Cause.** The error was taken for an outage, which cut the stream of verdicts each time.

**Fix.** A read that is refused twice, while the mark can be read before and after, is that object's damage. Refused means S3's 403, or `EACCES`, `EIO` and the like. Anything else is an outage, and is waited out.

**Test.** `an_unreadable_result_is_named_unless_nothing_can_be_read`.

**Cost.** Three more reads after a refused one. [S3's 500](s3-500-for-one-object-stops-the-farm.md) was mended later.

**What failed, or was rejected.** Blaming an object for any error: a store that has lost one of its servers would have good results named as lost.
