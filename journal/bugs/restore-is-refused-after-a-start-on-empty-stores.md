# A restore was refused if a controller had run on the empty stores first

**Found by** a tester of the operator's tools, a model.

**How it showed.** No controller led after the manual's steps, with the untrue reason that the farm had taken work.

**Cause.** Any other log of the farm's name counted as a second history, even one that held nothing.

**Fix.** A store that has work passes over a log that has only hosts and housekeeping.

**Test.** `a_start_on_empty_stores_keeps_no_backup_from_being_restored_unless_it_took_work`.

**Cost.** Such a log is read before each snapshot, for as long as it is there. A drain in it is not kept.
