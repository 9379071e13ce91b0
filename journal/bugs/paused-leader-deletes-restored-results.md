# A paused leader deleted restored results

**Found by** a model that tested the store, restores and backups. It woke after the restore, and went on deleting a batch that was back.

**Cause.** The lead was proved once for up to 1,000 clusters.

**Fix.** Every deletion takes a `Lease`. Its future is polled only while that is fresh, so the library's own retries are covered too. In a folder it is checked before each file.

**Test.** `a_deletion_is_finished_by_the_next_leader_and_takes_nothing_that_is_restored`. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

**Cost and limits.** No lease calls back a request that has passed the check. One that is then held up for longer than a restore takes to get to its object still deletes that. A second restore brings it back.
