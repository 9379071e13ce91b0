# `hold` never ended if its parent had blocked `SIGCHLD`

**Found by** the tester of the newest changes to verdicts and commands, a model.

**How it showed.** The command exited, and the hold went on. 82a61bc ended.

**Cause.** The mend of [hold-never-reaps-its-commands-daemons](hold-never-reaps-its-commands-daemons.md) waited only for that signal, whose mask is inherited.

**Fix.** It also looks for ended children every 100 ms.

**Test.** `streams::a_hold_ends_with_its_command_even_if_sigchld_is_blocked`.

**Cost.** With the signal blocked, a hold lasts up to 100 ms longer.

**What failed, or was rejected.** A thread in `wait` would race the code that kills and reaps the family.
