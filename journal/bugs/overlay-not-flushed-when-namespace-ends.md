# An overlay that went with its namespace was never flushed

**Found by** a model that tested what guests store and compute. Its files were lost in a power loss, also after `umount -l` and a last
close.

**Cause.** Only `umount2` flushed, and only if nothing held the root just then.

**Fix.** A volume counts its mounts. The end of the last one queues a flush, which `umount2` waits for. A power loss queues none.

**Test.** `an_overlay_is_flushed_however_its_last_mount_goes`.

**Cost.** Outside `umount2` that flush takes no cluster time, even on a slow disk. Linux would make the exit or the close wait.
