# A replay of a long soak deletes its checkpoints

- **Found by:** A tester, a model.
- **How it shows:** Once a run has had 30,000 faults, boots and exits, `replay --until` refuses each later checkpoint, deletes two of them, and starts from boot.
- **Cause:** In crates/host/agent/src/node/trunks/stored.rs:96 restores a checkpoint as a continuation, so it meets the rules for sharing a boot with another episode, in crates/host/world/src/continuation.rs:27 (read). stored.rs:138 then discards it as damaged.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a replay of the very run that left a checkpoint must not be held to those rules, and a refusal that is no damage must not delete it. continuation.rs:32 likewise refuses and deletes a checkpoint within 10 ms of any member's boot (seen in 11 of 42 runs with restarts), and :38 one while a verdict member is down (read).
- **Test:** [its reproducer](../../reproducers/open/replay-of-a-long-soak-deletes-its-checkpoints.sh).
