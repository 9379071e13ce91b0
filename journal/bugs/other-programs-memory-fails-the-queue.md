# Another program's memory was blamed on episodes

**Found by** the tester of the operator's tools, a model.

**How it showed.** An episode of 100 MiB got `cluster-failed` on a host of 300 MiB, of which another program held 200.

**Cause.** A shortage counted against a cluster that was alone, and an empty machine took it again whatever was free.

**Fix.** If other programs held over half of the host, or callers' clusters over a fifth, the loss is the host's. The kind then waits for a host with a tenth more free than it had, and says so.

**Test.** In `farm/placing/tests.rs`: `an_episode_waits_for_memory_that_other_programs_hold`. The script passes too.

**Cost.** An episode that is too large for such a host waits, where it failed. With less than half held by others, the episode is still blamed.
