# A false assertion passed if `sdk.jsonl` was a FIFO, a device or a link to `/dev/stdout`

- **Found by:** A tester of the fixes to verdicts, a model, as a lead. Another model showed it.
- **How it showed:** Outside `$ANTITHESIS_OUTPUT_DIR`, lines written to such a file did not count. Nor did those written to the source of a bind mount at that name.
- **Cause:** [The mark](false-assertion-through-a-symlink-passes.md) was only on plain files, and a mount set none until its own name was opened.
- **Fix:** An opening that one of the names has led to is heard, whatever it opens, through writes and splices alike. FIFOs have the mark too, and a mount sets it.
  A link through `/proc/self/fd` no longer marks its target: that had made all of any process's redirected output count as assertions.
- **Test:** `an_assertion_counts_once_whatever_kind_of_file_takes_it`. Before the fix, 12 of its 13 cases were unheard, and the other counted twice.
- **Cost:** One flag is read at each write. Not measured.
- **What failed, or was rejected:** To mark the pipe or the console would read a program's whole log as assertions.
