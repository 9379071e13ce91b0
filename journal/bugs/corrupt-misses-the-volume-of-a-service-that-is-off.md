# `corrupt` missed the volume of a service that was off

- **Found by:** A model that tried each new fault on a Compose file.
- **How it showed:** `kill`, `corrupt` and `restart`, which is the usual order, gave "no file had that path", and the episode was `incomplete`.
- **Cause:** A power-off leaves only the disk mounted, on which a volume has another path.
- **Fix:** A service's own volumes are mounted again once it is off, so `results` and `cp` find them too. To rewrite the fault's path would have mended only that, and not for a `*` above the mount point.
- **Test:** `compose::volumes::faults_and_results_find_the_volume_of_a_service_that_is_off`.
- **Left:** A shared volume is on no member's disk, so it can be neither damaged nor wiped.
