# A temporary farm gave up in a long shortage of disk

**Found by** a model that tried to break [the rule for full disks](../full-disks.md).

**How it showed.** Another program held most of `TMPDIR` for over 10 s, and an episode that needed that room was `cluster-failed`.

**Cause.** The caller's files may be on the same disk, and nobody will free those. So the agent forgot its most room after 10 s.

**Fix.** It never forgets. When a disk is full, the files that have been made since its start in the farm's objects and on the caller's shelves count as the episode's own room. Nothing is walked before that.

**Test.** `small_disks::nor_does_a_long_shortage_cost_a_temporary_farm_one`. The unit test of the forgetting went with it.

**Cost.** Results in `--out` are not counted. Once those have taken a tenth of the same disk, what can never fit takes 30 attempts, as on a lasting farm. A disk that is quite full still ends the command after 10 s, so that it [never waits for itself](temporary-farm-fills-its-disk-with-collected-results.md).
