# `cancel --delete` does not work on a full etcd (open)

**Found by** a reading of the journal, by a model.

**How it shows.** The request gets 507, like every write.

**Cause.** Each commit replaces the head, and a full etcd takes only deletions.

**Not tried.** It needs a second kind of term, which commits to the log alone. It would free little: a batch leaves about one key for each thousand verdicts, and etcd must be compacted and its alarm lifted either way.

**Test.** `reproducers/open/full-etcd-refuses-to-delete-a-batch.sh`, which is expected to fail.
