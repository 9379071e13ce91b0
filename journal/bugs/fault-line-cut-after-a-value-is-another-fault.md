# A fault line that stdio cuts after a value is obeyed as another fault (open)

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it shows:** With glibc's buffer ending inside `port = 2379`, port 23 is cut off. The rest is refused, so `fclose` fails. A cut before `, one_way = true` or `, lose_unsynced = true` would drop those.
- **Cause:** The piece is a valid fault with no newline, and such a write is promised to be in force when it returns.
- **Not mended:** Waiting for the next write or the close would break that promise, and a piece's length is no sure sign, since not every library cuts at a fixed size.
  It takes a buffer's worth of faults with no flush. The drivers' library writes each line whole.
- **Script:** `reproducers/open/fault-line-cut-after-a-value-is-another-fault.sh`.
