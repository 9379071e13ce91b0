# A failure during a shutdown passed

**Found by** a model, with a verdict member whose check failed within a `reboot`'s grace. The episode passed, with a notice.

**Cause.** Some servers exit with 1 when they get `TERM`, so a shutdown excused every end but a death by `SEGV`, `ABRT` and the like. But a Go panic exits with 2, and a Rust one with 101.

**Fix.** A shutdown excuses what a `signal` of `TERM` does, and an exit with 0. The list of signals is gone. The test is `a_clean_exit_in_a_shutdown_is_no_verdict_but_any_other_is`.

**Cost.** A server that exits with 1 at `TERM`, as nats-server 2.9 does, needs `may_crash`.
