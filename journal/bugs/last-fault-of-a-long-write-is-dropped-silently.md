# The last fault of a long write was dropped silently

- **Found by:** A tester of recent fixes, which was a model.
- **How it showed:** A write of 25 lines whose last had no newline, and was mistyped or ended in a comma, succeeded. That fault never happened, and the episode passed with no notice.
- **Cause:** [Joining cut lines](fault-line-cut-by-stdio-is-refused.md) kept such a line for the next write, and nothing looked at what was left.
- **Fix:** `close` asks for what is left, and gives its error. An exit or a `dup2` refuses it with a notice, since the writer may have died in mid-line. The first wait on each open file gives a notice too,
  which covers a file that is never closed. A comma after a whole value is no sign of a cut.
- **Test:** `mishaps::no_fault_at_the_end_of_a_long_write_is_lost_or_taken_for_another`.
- **Cost:** A valid last line with no newline, in a write that is a multiple of 1,024 bytes, acts at `close` and not at once. A mistyped one in a long write fails `close` and not the write.
  With no `close` there is only the notice. Streams that are cut harmlessly get the notice too.

**Checked by a model that did not write the change:** the unit test of `is_unfinished` still judges every cut exactly. It now calls a line whole if it ends in a comma after a value, and there the old one was wrong:
82a61bc obeyed such a line at once, and a build with the old rule dropped it. The price is that a cut just after a comma belongs to [the open case](fault-line-cut-after-a-value-is-another-fault.md).
