# A late member's test commands were dropped

**Found by** a model that tested verdicts. A `finally_` that exits with 1 never ran, if its member was frozen or not yet booted at set-up.

**Cause.** The template was chosen two hops after set-up, and later lists were thrown away.

**Fix.** Late commands join the run, and every member lists once more before the last command is drawn. One that no seed could draw any more, such as a late `first_` or a whole further template, is owed.

**Test.** `compose::ledger::a_late_members_commands_run_or_are_owed`.

**Cost.** One more hop at the end of `duration`, and one more stop for each boot. Not taken: to choose only when all have listed. A member that is killed at 0 s would then hold the drivers back until its fault was over, which is another false pass.
