# Each `resume --until` left a stop on the schedule

**Found by** the tester of the core, a model.

**How it showed.** After 20,000 steps, a warp between two hosts took 1,200 µs in place of 30.

**Cause.** Only the last tick that was asked for was remembered, so the limit was booked again after each step, and the schedule travels with the token.

**Fix.** Part 0 remembers all its ticks that are still to come.

**Test.** `stops::tests::stepping_books_each_step_and_the_limit_only_once`.

**Cost.** None.
