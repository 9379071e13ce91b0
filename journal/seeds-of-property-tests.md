# The seeds of property tests

`.cargo/config.toml` fixes `PROPTEST_RNG_SEED`, so every run draws the same cases. A review asked whether that hides failures.

| option | |
|---|---|
| A new seed in each run | It covers more over time, but fails a change for a bug that is older, and a second run passes. |
| **One seed, which a person can change** | A failure is the change's own, and repeats. It finds nothing new by itself. |

A model that did not make that choice ran 42 property tests with the seeds 2, 3, 77, 4242 and 987654321, and all passed.
Its first try proved less than it seemed to: fourteen files also fixed the seed in their code, where the variable had no effect. They now take it from the variable, and were run again.
