# `up` begins a new farm beneath a bare mount point if it has no note

- **Found by:** The model that added `--new-farm`. Another model showed it.
- **How it shows:** With the disk away and the notes gone, `up --data mount/farm` serves a new farm and runs a batch, in a folder that the mount will hide. With the notes it serves nothing.
- **Cause:** `up` [needs no flag](../beginning-a-farm.md) in a folder that does not exist, and no note or `fstab` says that a disk belongs there.
- **Fix:** That no farm is noted shows something only if notes could have been kept since the mount point was made. So `up` asks for `--new-farm` if the nearest folder above its own is empty and has no mount, no farm at all is noted, and the notes' home was born after that folder. In a new container the root itself is newer. The working folder, `/tmp` and private folders such as `mktemp -d` makes are never doubted.
- **Test:** `up_begins_no_farm_beneath_an_empty_folder_that_is_older_than_the_home_of_its_notes`.
- **Cost:** A first `up --data /srv/farm` in a new container whose `/srv` is empty needs the flag.
- **Left:** [A mount point that is as new as the notes' home](up-begins-a-farm-beneath-a-new-mount-point.md).
- **Replaced:** `up --data` now [always asks](../beginning-a-farm.md#the-rule), and the dates of birth have gone. The test is `up_begins_a_farm_in_a_folder_only_by_the_flag`.
