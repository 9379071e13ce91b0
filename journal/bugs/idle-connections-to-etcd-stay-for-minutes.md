# Idle connections to etcd stayed for minutes

**Found by** the fault check in CI: `no_leak` said that a controller's descriptors grew from 15 to 45, and stayed so for 90 s.

**Cause.** A snapshot reads all of the store's ranges at once, which opens 17 connections to one member of etcd. After a fault, the next snapshot opens as many to
another. The client had the library's idle time-out of 90 s, and the pool looks only once in that time, so a connection stayed for up to 180 s.
One member's worth is within the check's allowance, and two are not. The client of S3 had the same default.

The failed run's folder was not at hand, and three more runs passed, so that its 30 descriptors were these is inferred. In those runs, sampled every 3 s,
each leader that took a snapshot held 17 to 19 connections to etcd, and one still held 16 after it had stopped leading.

**Fix.** Both clients close a connection that has been idle for 10 s, as the farm's own client does. `AWS_POOL_IDLE_TIMEOUT` still overrides it for S3.

**Test.** `an_idle_connection_is_soon_closed`, for each client. Both fail with 90 s.

**Cost.** A request after a quiet spell may have to connect again; not measured.

**Not done.** A bound on the pool would make each burst beyond it open and close connections.
