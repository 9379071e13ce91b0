# All timeouts of one member are one cause

- **Found by:** The model that mended [the grouping of failures](../sets-of-failures.md). Another model showed it.
- **How it shows:** One driver hangs after `the election is stuck`, and another after `the backup is stuck`. `failures --against` says that the second is not new. If they exit with 1 there, it is.
- **Cause:** A timeout's cause leaves out the member's last line.
- **Why it stays:** A hang's last line is as often a random retry, and a shrink must meet the same cause again. No fix was tried.
- **Test:** `reproducers/open/timeouts-of-one-member-are-one-cause.sh`, which is expected to fail.
