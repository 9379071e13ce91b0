# A file that began in `files` or an image never met a fault of reads

**Found by** the tester of the core, a model.

**How it showed.** A seeded database grew by 8 MB, and the power went. SQLite then read it all from a disk that fails every read, and the run passed.

**Cause.** A file from the base counted as cached for good, whatever was written to it.

**Fix.** It counts so only until its first change.

**Test.** `mapped_disk::a_file_that_was_given_leaves_the_cache_once_it_has_changed`.

**Cost.** Reads of such a file wait for the disk after a power loss.
