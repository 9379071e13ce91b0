# Assertions were lost where `/run` was read-only or closed

- **Found by:** A tester of recent fixes, which was a model.
- **How it showed:** A Go service under `ProtectSystem=strict` passed over a false assertion. So did any SDK whose user could not search `/run`, one in a root with a copy of `/run/lockstep`, and one under `ulimit -f 0`.
- **Cause:** The kernel stood in for the SDKs' two paths only when the walk said `ENOENT`, and then still asked the mount and the caller's limits. An SDK that meets any error does nothing.
- **Fix:** The caller's tree has no say. Any error of the walk gets the stand-in, and so does any other file at the assertions' path. Each opening of that file, by any name, is on none of the caller's mounts.
  A loader gets a copy of the library if the tree's cannot be read or run. Copies are written past the limit on files' sizes, and have one inode number, for `cp`. `unlink` of a stand-in succeeds.
- **Test:** Ten more cases of `assertions::assertions_count_in_any_root_and_whatever_is_mounted_over_run`.
- **Cost:** Two comparisons for each lookup; not measured. A file that a program puts at `/run/lockstep/assertions` can no longer be opened by that path. Mounts on that path [broke](mount-on-the-assertions-path-fails.md).
- **Left:** `lstat` does not see a stand-in, since installers would try to back it up. So an `rm` that calls it first, as BusyBox's does, still fails. A copy of the file under another name is a dead device.
