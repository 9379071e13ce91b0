# A drained host kept taking a sweep's queued branches

**Found by** the tester of the operator's tools, a model.

**How it showed.** It ran its full share of 400 branches after the drain.

**Cause.** Forks asked only whether the trunk's host was heard from.

**Fix.** A replica on a draining host is dropped if another host is open. No branch is forked on a host with no disk, and the trunk leaves it once nothing there could free the disk.

**Test.** In `farm/placing/tests.rs`: `a_trunk_leaves_a_host_that_is_drained_or_has_no_disk_once_another_can_take_it`.

**Cost.** The trunk boots again elsewhere. On the farm's only open host it still finishes its branches.

**What failed, or was rejected.** Leaving a full disk for free was rejected: a trunk that fills it would go from host to host for ever. It counts as an attempt.
