# Loads through a mapping met no fault of the disk

- **Found by:** The faults' author, a model.
- **How it showed:** A page that was not cached could be read through a mapping while the disk failed all reads. bbolt and LMDB read that way.
- **Cause:** The host has all of a file's pages, so a load never reached the kernel.
- **Fix:** A new mapping of a file that is not all cached starts with no access on the host. A fault there ends the burst, waits as a `read` would, and gives `SIGBUS` if that fails. It then opens the cached pages around it.
  `MAP_POPULATE`, `mlock` and `MADV_POPULATE_READ` wait too. Guards, folds and snapshots needed nothing of their own, since [one module](../one-door-for-protections.md) now keeps such pages closed, as it does wires.
- **Test:** `mapped_disk::a_page_that_is_not_cached_waits_for_the_disk_or_gives_a_bus_error`: shared and private, through `mprotect`, `mremap`, `fork`, a replay and a snapshot. It was not run on Linux.
- **Cost:** Each `mmap` of a file asks whether it is all cached. After a power loss, mapped reads take the disk's time, and a host fault each. Not measured.
- **Left:** Code never waits. Nor did a system call that copies from or to such a page, [at first](sending-a-mapped-file-meets-no-disk-fault.md). A page that leaves the cache after it was opened stays readable, where Linux keeps only those that were touched.
- **Rejected on paper:** Fetching in `mmap`, which Linux's never does, and which could give no `SIGBUS`. Closing pages only while a fault lasts: a page that had been read through the mapping before would then fail, though Linux has it cached.
