# A fault line that stdio cut in two was refused

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** `fprintf` of a `link` of over 4,096 bytes failed, and so did 400 short lines in one stream.
- **Cause:** Only a piece that ended inside square brackets waited for the rest.
- **Fix:** A write of 1,024 bytes or more applies its whole lines, and its last line waits if it stops where no fault can: in quotes or brackets, or before a value is whole.
- **Test:** `mishaps::faults_may_be_cut_at_the_end_of_a_c_librarys_buffer`, and a unit test of every cut.
- **Cost:** Such a line that was never finished got no error, [which lost faults](last-fault-of-a-long-write-is-dropped-silently.md).
- **Left:** A cut just after a whole value, or inside a number, looks like a fault with no newline, which must act at once. [That is open](fault-line-cut-after-a-value-is-another-fault.md).
