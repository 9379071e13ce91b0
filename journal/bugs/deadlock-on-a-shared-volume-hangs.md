# A deadlock on a shared volume hung

**Found by** a model that tested Compose files, images and volumes. Linux gives one side `EDEADLK`.

**Cause.** Members told each other of locks without owners, and not of waits.

**Fix.** Both travel with the file. A wait counts only while a lock still stands in its way, so one that has yet to wake makes no false deadlock. Waits on two volumes can cross in flight, and then the later member looks again.

**What is left.** A cycle through a file that the member does not mount is not seen.

**Test.** `one_of_the_waits_that_form_a_deadlock_is_refused_and_no_other`. The finder's script rejects this fix: it tests `errno` after `perror`, and glibc sets that to `EINVAL` if standard error is write-only, as it did on plain Linux with a pipe. With `errno` saved first, it passes.

**Cost.** Two more messages for each wait that blocks.
