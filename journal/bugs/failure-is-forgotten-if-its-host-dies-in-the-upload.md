# A failure was forgotten if its host died in the upload

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** The farm showed `fail`, the agent was killed while it uploaded the `results`, and the episode got a plain pass.
- **Cause:** The agent told the leader of a failure only if a member had `on_failure`.
- **Fix:** It tells of every failure before it collects anything. See [the design](../failures-stand.md).
- **Test:** `a_dead_agent` in `late_mishaps.rs`.
