# After a `corrupt`, a cached read waited for a stalled disk

- **Found by:** The fault's author, a model, who left it.
- **Cause:** It dropped the whole file from the cache, where it only had to bring back what the disk has of pages whose write-back had failed. So a stall or `fail_reads` met reads that Linux serves from memory.
- **Fix:** What is cached stays so.
- **Test:** `disk_faults.c` reads a damaged file while its disk fails all reads, and Linux judges that.
