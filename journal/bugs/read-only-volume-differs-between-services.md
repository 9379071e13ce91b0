# A read-only volume differed between services

**Found by** a model that tested Compose files, images and volumes. Each saw only its own image's files.

**Cause.** A volume that nobody wrote was not shared.

**Fix.** Filling from an image counts as a write.

**Test.** `a_shared_volume_is_filled_for_all_in_the_order_of_dependencies_before_any_starts`.

**Cost.** Readers of such a volume now trade its lease. Not measured.
