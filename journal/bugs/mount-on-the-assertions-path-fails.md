# A mount on `/run/lockstep/assertions` failed

- **Found by:** A tester of recent fixes, which was a model.
- **How it showed:** A wrapper that bound the real file into a private `/run` no longer started its program. For the open file, `/proc/PID/fd` gave `/`, and `fstat` differed from `stat`.
- **Cause:** A regression of 02d1dd9. Every lookup that follows links got the stand-in, which is on no mount, in place of another file there. Every opening got it in place of the real file too.
- **Fix:** `mount`, `umount2` and `O_PATH` take what the tree has. A mount where there is only a stand-in succeeds and does nothing. An opening keeps the real file unless its mount, owner or mode would refuse an SDK.
  Any other file that is mounted there is still passed over, so assertions count.
- **Test:** Five more cases of `assertions::assertions_count_in_any_root_and_whatever_is_mounted_over_run`.
- **Cost:** A second walk for a mount's path that is missing; not measured.
- **Left:** A stand-in cannot be a bind's source, and `umount2` of it says `EINVAL`.
