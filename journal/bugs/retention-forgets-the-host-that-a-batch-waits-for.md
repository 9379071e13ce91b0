# Retention forgot the host that a batch waited for

**Found by** a tester of the farm, a model.

**How it showed.** Once the only host with its program had been away for `--retention`, every queued episode ended as bad input.

**Cause.** The sweep deleted that host's record.

**Fix.** It keeps a host that an open batch has run on, and while any batch is open, one that is in its first ten minutes.

**Test.** `retention_keeps_a_host_for_as_long_as_a_batch_would_wait_for_it`.
