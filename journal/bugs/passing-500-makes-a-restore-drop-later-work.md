# A passing 500 made `restore --as-it-is` drop later work

**Found by** a model, by reading. Another then showed it with separate processes.

**How it showed.** A mock of S3 refused one entry of the log for 45 s. The restore exited with 0 before that was over, and a confirmed batch was unknown. It came with [a fix](log-entry-that-always-gives-500-stops-the-farm.md), and was never released.

**Cause.** Two failed reads in a row counted as damage, and every later entry goes with a damaged one.

**Fix.** A restore gives an object of the log up only once S3 has given 500 or broken off for it, and answered for another, for 60 s. A 403 still counts at once. Each object has its own count, which any other answer ends.

**Test.** `a_restore_waits_for_an_entry_whose_500_passes`.

**Cost and limits.** A restore past an unreadable entry takes a minute longer. Nothing tells a 500 that would pass after that from one that lasts.
