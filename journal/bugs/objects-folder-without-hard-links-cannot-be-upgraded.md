# An objects folder with no hard links stopped an upgraded etcd farm

**Found by** a tester of the operator's tools, a model.

**How it showed.** With `link` failing, as on many SMB and FUSE mounts, no controller led.

**Cause.** The library makes an object that must be new by a hard link.

**Fix.** Where that is refused, it is made by a rename that replaces nothing. If that fails too, the error names both.

**Test.** `a_folder_with_no_hard_links_holds_a_log`, which fails `linkat` by a preloaded library. No such mount was tried.

**Cost.** Each entry is written twice there. A file system with neither still cannot hold a log.
