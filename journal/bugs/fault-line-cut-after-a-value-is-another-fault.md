# A fault line that stdio cuts after a value is obeyed as another fault (open)

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it shows:** With glibc's buffer ending inside `port = 2379`, port 23 is cut off. The rest is refused, so `fclose` fails. A cut before `, one_way = true` or `, lose_unsynced = true` would drop those.
- **Cause:** The piece is a valid fault with no newline, and such a write is promised to be in force when it returns.
- **Narrowed:** The last line of a write that is a multiple of 1,024 bytes [waits](last-fault-of-a-long-write-is-dropped-silently.md) for the rest. That covers the usual buffers of glibc and Go.
- **Left:** Not every library cuts at such a size, and holding back every long write's last line would break that promise. The rest is still refused, with an error and a notice.
  It takes a buffer's worth of faults with no flush. The drivers' library writes each line whole.
- **Script:** `reproducers/open/fault-line-cut-after-a-value-is-another-fault.sh`. It now sets a buffer of 4,000 bytes.

**Checked by a model that did not write the change:** the script is as strict as its forerunner, since only the buffer's size differs. The forerunner passes at a6def2a0, and `mishaps.rs` holds its cut at 4,096 bytes.
