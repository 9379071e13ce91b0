# An episode failed on small hosts while a large one was idle

**Found by** the tester of the operator's tools, a model.

**How it showed.** Four hosts of 150 MiB each killed an episode of 300 MiB, and the one of 1,200 MiB was never tried.

**Cause.** An empty machine took a part of any size, and a host that fails fast is always empty.

**Fix.** A host that could never hold the part gets it only if too few others could. Among those with room, the ones that could hold its caps come first. A cluster that is killed on hosts smaller than its caps waits for larger ones, even if they are away.

**Test.** In `farm/placing/room/tests.rs`: `an_empty_host_that_is_too_small_is_the_last_choice`. In `farm/placing/tests.rs`: `a_cluster_that_is_killed_on_a_small_host_before_it_is_measured_waits_for_a_large_one`.

**Cost.** With generous caps, large hosts fill first. Not measured.

**What failed, or was rejected.** At first the caps counted only until the kind had a verdict. The script's `start` then went to a small host, since the short peak of the earlier run had not been measured.
