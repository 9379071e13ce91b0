# A lock that was taken before a file had its name had two winners

**Found by** a model that tested Compose files, images and volumes. The file was made with `O_TMPFILE`, locked and linked.

**Cause.** A file's first name sent its contents, and not its locks.

**Fix.** It sends its locks and its uses too.

**Test.** `a_lock_that_was_taken_before_its_file_had_a_name_keeps_others_out`.

**Cost.** None known.
