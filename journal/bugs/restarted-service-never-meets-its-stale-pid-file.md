# A restarted service never met its stale pid file

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** A server that refuses to start while the process in its pid file lives passed 20 of 20 runs with a `relaunch`.

**Cause.** Docker numbers the processes of each start afresh. Here the count went on.

**Fix.** A container's command gets its old id again, if that is free. [Its children and its mounts were mended later](restarted-services-children-get-new-ids.md).

**Test.** `compose::ledger::a_command_that_starts_again_has_its_old_process_id`. No Docker engine was run. No tester has tried to break the fix.

**Cost.** Not measured.

**What failed, or was rejected.** The first try did nothing, since the relaunch itself still held the dead processes and so their ids.
