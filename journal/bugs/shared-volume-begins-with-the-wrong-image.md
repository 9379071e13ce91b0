# A shared volume began with the wrong image

**Found by** a model that tested Compose files, images and volumes. nginx's default page took the place of the application's.

**Cause.** Whoever got the lease first filled it.

**Fix.** Members take turns in the order of `depends_on`, before any starts: see [mounts as Docker makes them](../compose-mounts.md).

**Test.** `a_shared_volume_is_filled_for_all_in_the_order_of_dependencies_before_any_starts`.

**Cost.** One hop for each member before the one that fills it.
