# A restore into a folder set back the live farm

**Found by** the tester of the new store, a model, on e4bbbaf0.

- **It showed** in a trial of a backup, by `lockstep restore --data trial BACKUP`, from a shell with the controllers' `LOCKSTEP_OBJECTS`. The live farm lost every batch since the backup, and the command reported success.
- **Cause:** As for a controller, `--objects` won over `--data`, also when only a variable gave it.
- **Fix:** Both at once are refused, and these two commands do not read `LOCKSTEP_DATA`, so a controller's variables still serve. Letting the flag win was rejected: someone who copies a controller's `--data` would restore into a folder that nothing reads.
- **Test:** `a_restore_into_a_folder_does_not_set_back_the_farm_that_a_variable_names`.
