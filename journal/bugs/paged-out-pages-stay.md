# `MADV_PAGEOUT` left a file's pages resident and cached

**Found by** a tester, a model, as a lead.

**How it showed.** After it, the process's size had not fallen, and a load from a failing disk succeeded.

**Cause.** The advice was ignored.

**Fix.** It takes the pages of a file on the disk from the process, and the clean ones from the cache. Other pages stay, as with no swap. So do those of a private mapping that has been writable or executable, which may be the process's own.

**Test.** `mapped_disk::pages_that_are_paged_out_leave_the_process_and_the_cache`.

**Cost.** None.
