# A long retry called a rare failure fixed more often than 1 time in 20

**Symptom.** In a seeded simulation, 12 of 200 retries of an unchanged failure that comes in 5% of runs gave `fixed`.

**Cause.** Past 30 pairs, a retry goes on until the old programs have failed five times, which luck gives 1 time in 32. But the first pair has the failure's own seed.
With free computing the old programs fail with that every time, and any change gives the new ones other luck. So luck had to give only four failures.
By a recursion over the counts, the worst rate was 0.059, for a failure in 2% of runs. With a fixed count of runs the free failure stays within the bound.

**Mend.** Once a retry has gone past its usual count, a failure with that seed is left out of the test. The worst rate is now 0.030.

**Test.** `sequential::luck_passes_for_a_fix_less_than_one_time_in_twenty` in the simulated search, which found it.
