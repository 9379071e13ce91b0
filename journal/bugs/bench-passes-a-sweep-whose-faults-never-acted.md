# `bench` passed a sweep whose faults never acted

**Found by** the tester of verdicts, a model.

**How it showed.** A misspelt process gave exit code 1 under `run`, and 0 with "0 wrong verdicts" under `bench`.

**Cause.** It read the exit code of `run` only if that printed no verdict.

**Fix.** A round is wrong unless `run` exits as its expected verdicts would have it. Untried branches count neither way in a round that does.

**Test.** `bench_counts_only_passes_and_goes_by_the_batchs_conclusion`.

**Cost.** Untried branches no longer count towards episodes an hour.
