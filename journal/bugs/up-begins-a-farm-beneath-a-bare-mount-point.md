# `up` begins a new farm beneath a bare mount point if it has no note

- **Found by:** The model that added `--new-farm`. Another model showed it.
- **How it shows:** With the disk away and the notes gone, `up --data mount/farm` serves a new farm and runs a batch, in a folder that the mount will hide. With the notes it serves nothing.
- **Cause:** `up` [needs no flag](../beginning-a-farm.md) in a folder that does not exist, and no note or `fstab` says that a disk belongs there.
- **Why it stays:** That is also how a first `up` looks, which is meant to be one command with no flag. No fix was tried.
- **Test:** `reproducers/open/up-begins-a-farm-beneath-a-bare-mount-point.sh`, which is expected to fail.
