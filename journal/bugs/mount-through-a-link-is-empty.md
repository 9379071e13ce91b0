# A mount through a link was empty

**Found by** a model that tested Compose files, images and volumes. The templates were there, so no test ran and the run passed.

**Cause.** Paths were nested by their spelling, and only the outermost was resolved.

**Fix.** Each is resolved on the host first. A link that leads nowhere is refused.

**Test.** `a_path_of_this_machine_is_mounted_through_its_links`.

**Cost.** None known.
