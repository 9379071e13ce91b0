# With free computing, a locked page is read from the disk

- **Found by:** The tester of [the fix for small mappings](free-computing-counts-no-load-from-a-small-mapping.md), a model. That fix brought it to mappings of under 4 MiB.
- **How it shows:** A process maps 1 MiB of a file, locks it, reads it, and drops the file's cache. Under `fail_reads`, its child gets `SIGBUS` there. Linux drops no page that is mapped, and the manual says that no fault meets a page that left the cache after it was mapped. It needs no `mlock`, and `drop_caches` does the same.
- **Cause:** `AddressSpace::fork` makes the child's mapping absent again, to count its loads. `fetch` in `mm/absent.rs` then asks the disk for what the cache lacks, and eviction spares no mapped page.
- **Fix:** A space keeps the pages that may need the disk apart from those that are absent. A page that is absent only to count its loads is not among them.
- **Test:** `mapped_disk::a_page_that_left_the_cache_after_it_was_mapped_needs_no_disk_in_a_child`.
