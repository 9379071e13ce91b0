# A terminal's hang-up gave a blocked reader the end of its file

**Found by** a model that tested the guest kernel. Linux gives `EIO`, so a program that mishandles that passed.

**Cause.** One answer served both a read that was waiting and one that came later.

**Fix.** The first fails, and the second gives nothing. An empty write now gives `EIO` too, and `tcsetpgrp` `ENOTTY`.
Nine ways of closing either end, in three modes, then gave what Linux 7.3 gives.

**Test.** `a_hang_up_fails_only_the_read_that_it_cuts_short` in `io_terminal_ends.c`.

**Cost.** None.
