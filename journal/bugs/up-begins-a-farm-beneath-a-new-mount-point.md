# `up` begins a new farm beneath a mount point that was made anew

- **Found by:** The model that mended [the case of an older mount point](up-begins-a-farm-beneath-a-bare-mount-point.md).
- **How it showed:** The notes are gone, and a script makes the mount point again but does not wait for its disk. `up --data mount/farm` serves a new farm, which the mount will hide.
- **Why no guess works:** That is `mkdir mount; lockstep up --data mount/farm` on a new machine, in every byte and date, which had to work with no flag. The same goes for a mount point that is the working folder or is private, and for a file system that keeps no dates of birth. `up --data mount` itself, a line in `fstab` or a controller has no such hole.
- **Attempt that failed:** A build asked for the flag beneath any empty folder that has no mount. The script passed, but `mkdir d; lockstep up --data d/farm` was refused on a new machine, as was the sound start in the older case's test.
- **Weighed, and not built:** A note beside the mount point is lost with the container.
- **Fix:** `up --data` [begins a farm only when told to](../beginning-a-farm.md#the-rule).
- **Test:** `reproducers/mended/up-begins-a-farm-beneath-a-new-mount-point.sh`.
