# A slow member of etcd was never left

**Found by** a reviewer of recent changes, a model. It was a regression of the fix of [a large store](large-store-is-never-read-from-etcd.md).

**How it showed.** The first `--etcd` member gave 10 kB/s, and the second was healthy. With a store of 1 MB the controller held the lead, and answered after 152 s.

**Cause.** Only silence made a call go on to the next member.

**Fix.** An answer lags once it has taken 1.5 s and a microsecond for each byte so far. The next member is then asked too, the first whole answer counts, and later calls go to the member that gave it.

**Tests.** `a_slow_member_is_left_for_a_faster_one`, which failed before, and `a_slow_member_is_heard_out_if_the_others_fail`, on a mock of etcd. The reviewer's script, on a real one, passes too.

**Cost.** If every link gives under 1 MB/s, a large page may be fetched from each member at once. Not measured.

**Rejected.** Dropping the answer that lags. If all members are slow, one must be asked again, and nothing says which is the fastest.
