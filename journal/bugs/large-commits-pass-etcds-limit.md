# A commit of many large values could pass etcd's limit on a request

**Found by** the tester of the operator's tools, a model.

**How it showed.** By reading: 100 records of lost attempts can be 2 MB, and a restore would fail for ever.

**Cause.** Commits were bounded only by their number of writes.

**Fix.** They also hold at most 512 KiB.

**Test.** `a_commit_of_large_values_stays_within_what_etcd_takes`.

**Cost.** None.
