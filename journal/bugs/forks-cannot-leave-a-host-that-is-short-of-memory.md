# Forks could not leave a host that was short of memory

- **Found by:** A tester of the farm under faults, a model.
- **How it showed:** A drain of 10 s failed 15 to 26 of 40 running forks, beside an empty host.
- **Cause:** All forks but one stand still in a shortage, under one stop after another. A move is refused for any stop but its own.
- **Fix:** The agent ends that stop just before it fences the part. The move's own keeps the part still.
- **Test:** `forks_that_stand_still_for_memory_leave_before_the_one_that_is_spared`.
- **Not chosen:** A fence could pass over such stops. But a move numbers stops afresh, so the end of an old one could end a later one.
