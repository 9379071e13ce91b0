# `ClusterEnded` could not be unpickled

**Found by** a model, by reading.

**Cause.** An exception is rebuilt from its message, and this one takes a report. So it could not leave a process pool.

**Fix.** It is rebuilt from its report.

**Test.** `test_errors_can_cross_to_another_process`.

**Cost.** None.
