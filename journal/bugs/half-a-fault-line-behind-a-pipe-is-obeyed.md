# Half a fault line is obeyed if its killed writer was behind a pipe

- **Found by:** The model that mended [cut fault lines](fault-line-cut-after-a-value-is-another-fault.md). Another model showed it.
- **How it shows:** A writer before `| cat` is killed between `kill = "db"` and `, lose_unsynced = true`. The first half kills the member, and the run passes. With no pipe the member lives.
- **Cause:** A close ends a line unless its last writer was killed or has failed. That writer is `cat`, which ends well.
- **Fix:** The file cannot see the difference, but the kernel can. A pipe keeps its last writer and the tail of an unended line. A process that reads to the end after that writer has failed is *cut short* too, and so on down a pipeline.
  Its close ends no line, nor does a newline that it puts after that tail, as `grep` does. The pipe's maker is spared, or a shell could ask for no fault after any failed `$(…)`.
- **Not covered:** A filter that both changes the line's end and adds a newline.
- **Cost:** Each write to a pipe looks at 16 bytes. Not measured.
- **Test:** `faults_in_force::a_line_that_was_cut_before_a_pipe_is_not_obeyed`.
