# A mount that nothing names hides a batch at the first start after the upgrade (open)

4f9a60a0 left no note of its farm outside the farm's own folder. So at the first start of a later release, a bare mount point looks just like a new farm's folder, unless `fstab` or a mount unit names it.
The controller begins a farm there, and may confirm a batch. Once the disk is mounted it names both farms and serves neither. The batch is whole beneath the mount, and is served again without it.

| looked at again | why not |
|---|---|
| Refuse a folder that is there and empty | `mktemp -d`, systemd's `StateDirectory` and a container's volume all give new farms such a folder. |
| Refuse when an agent comes whose folder an earlier release made | A batch is confirmed with no agent up, and agents are moved between farms. |
| Read the units in `/usr/lib/systemd` too | Distributions ship a `tmp.mount` there that need not be enabled. |
| A command that formats a store | It alone is always right, and it would break every script that starts a farm. |

The changelog says to have the disk mounted for that one start.
