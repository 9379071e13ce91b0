# A backup of a busy farm from afar never began

**Found by** a model, the tester of the operator's tools.

**How it showed.** At 1 s for each of its requests, and 60 commits a second, `backup` copied nothing and did not end.

**Cause.** A reader started over at each new snapshot, which came sooner than it could read the entries after the last.

**Fix.** A snapshot that is past all that the first listing showed has all that was confirmed before the call, and is taken alone. A state that was read whole counts if the newest snapshot is a later one of its term.

**Test.** `a_backup_from_afar_ends_while_the_farm_stays_busy`.
