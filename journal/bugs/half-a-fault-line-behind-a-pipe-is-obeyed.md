# Half a fault line is obeyed if its killed writer was behind a pipe

- **Found by:** The model that mended [cut fault lines](fault-line-cut-after-a-value-is-another-fault.md). Another model showed it.
- **How it shows:** A writer before `| cat` is killed between `kill = "db"` and `, lose_unsynced = true`. The first half kills the member, and the run passes. With no pipe the member lives.
- **Cause:** A close ends a line unless its last writer was killed or has failed. That writer is `cat`, which ends well.
- **Why it stays:** The file sees the same calls as from a whole line with no newline, which is promised to act. No fix was tried.
- **Test:** `reproducers/open/half-a-fault-line-behind-a-pipe-is-obeyed.sh`, which is expected to fail.
