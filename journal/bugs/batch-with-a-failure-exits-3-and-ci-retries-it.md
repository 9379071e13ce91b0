# A batch with a failure exited with 3, on which CI runs it again

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** One episode failed and another was `cluster-failed`, and `run` exited with 3.
- **Cause:** The highest code stood.
- **Fix:** `Exit::after` turns 3 into 1 once a failure has been seen, whatever else went wrong. That includes a failure that only a restored farm has. See [the design](../failures-stand.md).
- **Test:** `a_failure_outranks_an_episode_that_could_not_be_finished` in `late_mishaps.rs`.
