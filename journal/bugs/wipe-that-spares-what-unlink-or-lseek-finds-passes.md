# A wipe that spares what `unlink` or `lseek` finds passes

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A database told its first start by the result of such a call, and never began blank.
- **Cause:** Only lookups, reads and `mkdir` count as finding what was spared.
- **Fix:** None: it is open. A program that removes its stale lock file, or a logger that seeks to its end, makes the same calls and is sound. By `strace`, glibc's `fopen` and Python's `open` seek to the end of every file that they append to. To owe them was not built.
- **Test:** Its script, in `reproducers/open`.
