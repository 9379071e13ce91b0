# `retry` said `fixed` though no fault found its line

**Found by** a model that tested trunks. The new programs worded a line otherwise and started 0.3 s later, so each fault missed its moment.

**Cause.** The conclusion ignored how many faults had found their lines.

**Fix.** For each fault it counts how often that came on its own line. If the new programs' share is under half the old ones', there is no
verdict. An earlier line still serves for aiming, but shows no fix, since the time between the two may have changed.

**Test.** `no_fix_is_shown_by_runs_that_missed_a_fault_or_its_line`.

**Cost.** A real fix that removes or rewords such a line gets exit code 3 too, with the reason.
