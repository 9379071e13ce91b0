# A drained ephemeral host can come back undrained

- **Found by:** A tester, a model.
- **How it shows:** A drained host whose agent has `--ephemeral` is `up` again and takes work, with no `drain --undo`, once the same agent has been unreachable for a quarter of a minute.
- **Cause:** Read. crates/farm/controller/src/farm/draining.rs:45-48 and 165 delete the record of a lost ephemeral host, with its drain, and `admit` (hosts/mod.rs) then takes the same living agent for a new one. The agent was told that it is draining, but does not say so when it returns.
- **Why it is open:** No fix has been tried yet. The tester suggested this: an operator's drain outlasts the loss of its host, at least for the same incarnation of the agent: keep the record of a drained host, or have the agent report its drain.
- **Test:** [its reproducer](../../reproducers/open/drained-ephemeral-host-comes-back-undrained.sh).
