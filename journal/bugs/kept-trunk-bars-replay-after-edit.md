# An edit while a trunk was kept barred the next run's replay

**Found by** the tester of kept trunks and searches, a model.

**How it showed.** A host file that only the late driver reads was edited between two runs. The second said that it had changed "while it ran".

**Cause.** A sequel kept the date at which its trunk had booted, and compared every path with that.

**Fix.** Each path keeps the date at which the run that first saw it began, and a sequel begins anew.

**Test.** `host_files::an_edit_while_a_trunk_is_kept_is_no_change_to_the_run_that_first_reads_the_file`.

**Cost.** 16 bytes a path.

**What failed, or was rejected.** One date, moved at each sequel, would miss a change to an earlier path just after its check, since files' times lag by a tick.
