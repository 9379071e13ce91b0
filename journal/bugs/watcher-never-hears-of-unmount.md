# inotify said nothing at an unmount

**Found by** a model that tried cases from public bug reports. A watcher of an unmounted volume waited for ever.

**Cause.** Nothing sent `IN_UNMOUNT`.

**Fix.** A volume knows the queues that watch it. At the end of its last mount each watch gets `IN_UNMOUNT` and `IN_IGNORED`.

**Test.** `watchers_hear_when_the_last_mount_goes` in `mount_lifetimes.c`.

**Cost.** None that is known. Speed was not measured.
