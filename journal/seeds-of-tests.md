# The seeds of tests

## Property tests

`.cargo/config.toml` fixes `PROPTEST_RNG_SEED`, so every run draws the same cases. A review asked whether that hides failures.

| option | |
|---|---|
| A new seed in each run | It covers more over time, but fails a change for a bug that is older, and a second run passes. |
| **One seed, which a person can change** | A failure is the change's own, and repeats. It finds nothing new by itself. |

A model that did not make that choice ran 42 property tests with the seeds 2, 3, 77, 4242 and 987654321, and all passed.
Its first try proved less than it seemed to: fourteen files also fixed the seed in their code, where the variable had no effect. They now take it from the variable, and were run again.

## Episodes

**The problem.** An episode that names no seed draws one, so each run of the end-to-end tests was a new sample. CI refused a change for an older bug that one seed in 256 showed.

| option | |
|---|---|
| A `seed` in each test's episode, or `--seed` from the support code | An episode with a seed shares boots by other rules, so the usual case would go untested. Tests that two runs differ would fail, and tests that two share a boot would pass for nothing. |
| A count of draws in the controller | A batch would get another seed under its next leader. |
| **A file of the seeds drawn so far** | The nth distinct one is replaced by a hash of n, the test's name and `TEST_SEED`. Equal seeds stay equal and others differ, so a controller that drew one twice would still be caught. |

Only a controller built with `test-hooks` reads that file. These are still new in each run: the date, what computing is charged, clusters' ids, and all seeds in `checks/` and in the reproducers.
So a test must still hold for any seed.
