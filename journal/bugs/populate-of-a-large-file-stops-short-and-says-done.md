# A call to populate a large file stopped short, and said that it was done

- **Found by:** The tester of [the bound on `mlock`](mlock-takes-any-amount-of-the-hosts-memory.md), a model. It was in no release.
- **How it showed:** `MADV_POPULATE_WRITE` on a file of over twice the member's memory returned 0 and left holes. Past the file's end it gave no `EFAULT`.
- **Cause:** That bound was put on every region, though a file's pages are not the member's memory.
- **Fix:** For `mlock` and `madvise` it holds only where pages would count against the cap. `mmap` and `mlockall` report no failure, and stop as early as they did.
- **Test:** `memory::one_call_takes_at_most_twice_the_members_memory_to_bring_pages_in`, whose new line fails without the fix.
- **Cost:** None.
