# Failures in an outage of the store ran again unreported

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** With the store away for 10 s, episodes went on starting. The next term removed them, and they ran again with `attempts` 1.
- **Cause:** Agents acted on a placement before it was durable.
- **Fix:** A boot or a fork of a batch waits for its placement's commit. See [the design](../failures-stand.md).
- **Test:** `nothing_starts_that_the_next_leader_would_not_know_of` in `placing/tests/failures.rs`.
