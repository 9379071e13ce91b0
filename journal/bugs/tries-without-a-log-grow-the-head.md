# Each failed try to begin a log again grew the head

**Found by** a reading of the code, by a model.

**How it showed.** Only in a unit test. A backup is restored with no log, and the object store takes the probe but no claim, as a disk that is all but full does.

**Cause.** Each term noted another gap before it failed. A head that grows every few seconds would reach etcd's limit on a request in about a day.

**Fix.** A gap that nothing has followed is widened instead.

**Test.** `tries_at_a_log_that_cannot_be_begun_again_do_not_grow_the_head`.

**Cost.** None. Such a farm still answers nothing until its log has room, since nothing else shows that etcd has not gone back.
