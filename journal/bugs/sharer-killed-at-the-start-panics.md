# A service that shared a volume and was killed at 0 s lost its kernel

**Found by** the model that mended the order of filling, in its new test. The run ended as `cluster-failed`.

**Cause.** The kernel heard of the volume before it had ever booted.

**Fix.** Such a service is powered for an instant, with its command held, so it has its copy and takes its turn at filling.

**Test.** `a_shared_volume_is_filled_for_all_in_the_order_of_dependencies_before_any_starts`.

**Cost.** None known.
