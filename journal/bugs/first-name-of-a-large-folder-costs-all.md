# Reading a folder's first names was charged for all of them

Found by the tester of the core, a model. `opendir`, one `readdir` and `closedir` among 60,000 files read 4 to 5 ms, where Linux takes 0.3.

**Cause.** The first `getdents` copies the whole folder, and that was charged.

**Fix.** Beyond 200 names, the copy, its release and the search after a seek are off the clock (`off_the_clock_if_many`). The entries that are returned are still charged. It now reads 0.6 ms.
Listing from a position was not tried: a listing would then show names that were made during it. The same helper covers the sums for `RLIMIT_DATA` and `RLIMIT_MEMLOCK`, and the search for a file's mappings.

**Tests.** `crowds::names` and `crowds::regions_under_a_limit` failed before. A file that many processes map has no test, and was not measured.

**Cost.** The real time is as before, so draining a large spool one name at a time is still quadratic in that. The caches that the copy empties are charged, and so is the first listing of an image's or the host's folder.
