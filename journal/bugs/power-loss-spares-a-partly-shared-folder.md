# A power loss spared a folder of which another service mounts a part

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** With `./p:/app` in one service and `./p/conf` in another, no unflushed write was lost anywhere in `/app`, and the run was `incomplete`.
- **Cause:** The outermost path is one shared volume, and those have no disk.
- **Fix:** If the others mount only single files, the folder stays on its service's disk, and its entries for those files point at the shared volume's inodes. They are no mounts, so `sed -i` and `rm` work, and as on Linux the other service keeps the old file.
- **Test:** `a_folder_of_which_others_mount_only_files_is_on_its_services_disk`.
- **Cost:** Such a file shows two links and another device than its folder. Each member still holds a whole copy of the volume.
- **What failed, or was rejected:** [A mount for the inner path](one-mounted-file-makes-a-whole-folder-shared.md) gives `EBUSY`. The same trick does not serve an inner folder, since a rename into it would have to move an inode between volumes.
- **Not covered:** **A shared inner folder is open:** `reproducers/open/power-loss-spares-a-partly-shared-folder.sh`.
