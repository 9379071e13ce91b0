# `retry` called a program fixed that only drew its numbers in another order

- **Found by:** A tester of other models' work, which was a model. 4f9a60a0 has it too.
- **How it showed:** A bug came once in 256 runs. The new program had it too, and drew one more number first. `retry` exited with 0, and put the chance of luck at 2.9e-6.
- **Cause:** Half of the runs had the failure's own seed, and Fisher's test counted those 15 as independent. They were one draw.
- **Fix:** Only one run on each side has that seed, as was already so with free computing.
- **Cost:** A failure that needs its own seed now gets `too_seldom` once it is fixed, since no run can tell that from a shift.
- **Test:** `search::a_retry_takes_no_shift_in_a_programs_draws_for_a_fix`.
  A simulated test of a rare failure now fails under one seed in 14, not 7. That is the same share of its runs, since half of them had one passing seed.
