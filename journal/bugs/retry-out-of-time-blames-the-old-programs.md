# A retry that ran out of time blamed the old programs

- **Found by:** A tester of the clients, a model.
- **How it showed:** It prints "before: 4 of 4 runs failed that way (100%)", "after: 0 of 0", and "the old programs failed too seldom to tell. Raise --runs. If they are the host's own, check that they are still the old ones". Nothing says that time ran out. A trial of the new programs now has many runs, so this is easy to meet: the fix of `examples/compose` with `--runs 8` was still at "0 of 0" after 200 s on three cores. In 9b1f49ad both sides' trials ended at the same pace.
- **Cause:** `Retry::status` gives `TooSeldom` before it looks for trials that have not ended.
- **Fix:** It gives `no_verdict`, and says to raise `--for`, if the new programs' trials that have not ended could tell. When trials begin is as it was.
- **Test:** `retries::a_retry_whose_new_programs_have_yet_to_end_does_not_blame_the_old` in the simulated search. The tester's script passes too.
