# A copy between processes failed whole at a bad page

- **Found by:** A model, as a lead about shared memory that has grown.
- **How it showed:** `process_vm_readv` and `process_vm_writev` gave `EFAULT` for a range that ran past the end of shared memory or of a mapped file. Linux gives the count up to there.
- **Cause:** They copied 64 KiB at once, and a copy that meets a bad page counts for nothing.
- **Fix:** They copy a page of a buffer at a time.
- **Test:** `a_copy_between_processes_ends_at_the_first_bad_page` in `process_inspect.c`. **Cost:** one more copy of what is read. Not measured.
