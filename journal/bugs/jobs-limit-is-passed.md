# Searches and sweeps ran more clusters than `--jobs`

**Found by** the tester of everyday use, a model.

**How it showed.** With `--jobs 1`, two branches ran side by side.

**Cause.** A copy is paused until its fork is committed, and no paused cluster counted.

**Fix.** Only paused trunks are left out. That was in place already, and lacked a test.

**Test.** In `farm/placing/tests.rs`: `a_copy_counts_against_the_jobs_of_its_batch_while_it_is_still_paused`.

**Cost.** None.
