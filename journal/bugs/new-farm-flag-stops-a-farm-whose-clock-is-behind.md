# `--new-farm` stopped an existing farm whose clock was behind

**Found by** a model, by reading. Another then showed it with separate processes.

**How it showed.** With a date to come in its variable, a controller exited with 2 on its own store. A unit does not start it again after that.

**Cause.** The date was refused as the flag was parsed.

**Fix.** It is refused only where it would begin a farm.

**Test.** `a_flag_from_a_day_to_come_changes_nothing_where_there_is_a_farm`.
