# A search exited 0 though boots were still spinning

**Found by** a model that tested trunks. One boot in four spun for ever, and the search said that signs had dried up.

**Cause.** It waited only for branches, and discarded running trunks unheard.

**Fix.** It waits for a trunk until that pauses at a fork, counts it as still running, and cuts it off as it does a branch.

**Test.** `a_boot_that_hangs_as_the_time_runs_out_is_no_pass`.

**Cost.** A search ends up to one boot later.
