# A fault line that stdio cuts after a value was obeyed as another fault

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it shows:** With glibc's buffer ending inside `port = 2379`, port 23 is cut off. The rest is refused, so `fclose` fails. A cut before `, one_way = true` or `, lose_unsynced = true` would drop those.
- **Cause:** The piece is a valid fault with no newline, and such a write is promised to be in force when it returns.
- **Guesses that failed:** Waiting if the line [stopped where no fault can](fault-line-cut-by-stdio-is-refused.md), and then also if the write
  [was a multiple of 1,024 bytes](last-fault-of-a-long-write-is-dropped-silently.md). A buffer of 4,000 bytes beat both, since a cut line and a whole one with no newline are the same bytes.
- **Fix:** The promise changed, and the guessing is deleted. A line acts at its newline, or when the last descriptor of its file is closed, by `dup2` too, which is how a shell ends `printf … > file`.
  An earlier close must not count: a shell closes a copy after each `printf … >&3`. For the same reason the line belongs to the open file, and no longer to a process.
  A line that an exit leaves, or that is refused at a `dup2`, which can give no error, is a missed fault.
- **Test:** `faults_in_force::a_line_acts_only_once_it_has_ended_or_its_file_is_closed`. Two tests' drivers wrote no newline, and now do. In
  `no_fault_at_the_end_of_a_long_write_is_lost_or_taken_for_another`, the line that ends in a comma is now closed, and the notice of a wait is gone with the guess.
- **Cost:** A driver that writes no newline and keeps the file open gets no fault, and no pass.
- **Found later, by another model:** A shell opens the file for its command and closes it afterwards, so half of a line was still obeyed if the command was killed. A close now ends a line only if
  its last writer has not been killed or failed. Asking for the closer to be the writer would have broken `env printf … > file`. The same test has both cases.
  A writer behind `| cat` cannot be seen, since the line is then `cat`'s.
