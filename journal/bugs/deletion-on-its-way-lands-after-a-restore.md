# A deletion that was on its way landed after a restore

**Found by** a model, by reading. Another then showed it with separate processes.

**How it showed.** A mock of S3 hung up on a deletion, and applied it 10 s later. The leader's second try worked, a restore brought the batch back in 4.2 s, and `collect` then found its result missing.

**Cause.** [A lease](paused-leader-deletes-restored-results.md) stops new requests, and calls none back.

**Fix.** The state lists what is being deleted, and what was in the last ten minutes. If the backup has any of that, a restore into S3 waits 30 s more before it copies. That is as long as a controller waits for an answer.

**Test.** `a_deletion_that_lands_late_takes_nothing_that_is_restored`.

**Cost and limits.** Such a restore keeps the farm down for 34 s in place of 4. This narrows the hole and does not close it: [twins do](deletion-that-is-held-up-outlasts-a-restore.md).
A batch that ended over an hour before it was deleted leaves that list as soon as one try is answered.

**What the wait brought out.** In a store that ignores `If-None-Match`, the stopped leader's last write can replace the restore's claim. That leader came back after 12 s, and the restore said that it had been overtaken. Any long restore could meet that.
It now reads its claim back after the lease, and claims again. The test is `a_restore_whose_claim_is_overwritten_claims_again`.

| rejected | why |
|---|---|
| Deleting with `If-Match` | The restored object has the same contents, and so the same tag. |
| Deleting by a signed URL that expires with the lease | A controller whose date is seconds behind could delete nothing. |
| Waiting out the signature, 15 minutes on Amazon's S3 | Every restore of a mistaken deletion would pay that. |
| New names for restored objects | It would close the hole, and needs a new layout of every result. Not built. |
