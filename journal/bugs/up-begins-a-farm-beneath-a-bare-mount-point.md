# `up` begins a new farm beneath a bare mount point if it has no note

- **Found by:** The model that added `--new-farm`. Another model showed it.
- **How it shows:** With the disk away and the notes gone, `up --data mount/farm` serves a new farm and runs a batch, in a folder that the mount will hide. With the notes it serves nothing.
- **Cause:** `up` [needs no flag](../beginning-a-farm.md) in a folder that does not exist, and no note or `fstab` says that a disk belongs there.
- **Why it stays:** That is also how a first `up` looks, which is meant to be one command with no flag. With the notes gone, an empty mount point and the folder that `mktemp -d` has just made are the same in all that `up` can see, so no rule refuses only the first. A controller needs `--new-farm`, and has no such hole.
- **Weighed, and not built:** To ask for the flag beneath any empty folder would refuse `up --data $(mktemp -d)/farm`. A note beside the mount point would pass the reproducer, but a new container loses that with the others.
- **Test:** `reproducers/open/up-begins-a-farm-beneath-a-bare-mount-point.sh`, which is expected to fail.
