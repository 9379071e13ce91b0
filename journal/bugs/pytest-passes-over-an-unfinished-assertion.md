# A pytest test passed over an unfinished assertion

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** A process wrote a false `always` without its closing braces, and exited. The test advanced 55 s more, and passed with no warning. `lockstep run` called the same cluster `incomplete`.
- **Cause:** The plugin reads the live record. Lines that never ended, and faults that came to nothing, were counted only at the verdict, which a test's fork seldom gets.
- **Fix:** A record has `first_unchecked`, which fails the test, also if the fork has ended in another way than a pass. A live one has `first_missed_fault`, which gives a warning. As at a verdict, a line that a living process added to within the last second is still being written.
- **Test:** `test_a_check_that_never_ended_fails_a_test_and_a_fault_warns`, which fails on the agent before.
- **Cost:** A report of a copy does not excuse such a line, since the record could not show a second one.
