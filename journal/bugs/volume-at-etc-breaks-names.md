# A volume at `/etc` left a service without names

**Found by** the tester of the clients and connectors, a model.

**How it showed.** With `VOLUME /etc`, `ping db` said "bad address". It was a regression, since images' volumes had been ignored before. Likewise a volume at `/run/antithesis` hid `stop_faults`.

**Cause.** The three files were only written to the disk's `/etc`. Docker's `NetworkMounts` mounts each by itself.

**Fix.** Whenever a mount of a folder hides one of the four files, that file is mounted at its path again. A mount of the file itself still wins.

**Test.** `a_mounted_folder_hides_none_of_the_files_that_a_container_is_given`.

**Cost.** Eight lookups for each mount. As in Docker, the volume gets empty files as mount points.

**What failed, or was rejected.** Always mounting them, as Docker does, would refuse `sed -i /etc/hosts`, which has worked so far. The first try gave `EBUSY` for a user's file over one of these, since `mount(2)` refuses a file system over its own root. Volumes now stack as bind mounts do.
