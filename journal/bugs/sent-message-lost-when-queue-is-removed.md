# A message that was sent to a waiting receiver was lost when its queue was removed

**Found by** a model that tried cases from public bug reports. The receiver got `EIDRM`. On a POSIX queue, a later message of higher
priority overtook the first.

**Cause.** A send only queued and woke, and the receiver looked when it next ran.

**Fix.** Waiters stand in a `Line`, and the call that lets one go on completes it, oldest first. A waiter that is stopped, frozen or
interrupted is passed over, so it no longer silences `mq_notify` either. System V's senders are still only woken, as on Linux.

**Test.** `ipc_handover.c`.

**Cost.** None that is known. Speed was not measured.
