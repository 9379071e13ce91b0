# A farm from plain `lockstep up` takes no checkpoints

- **Found by:** A tester, a model.
- **How it shows:** A farm from plain `lockstep up` takes no checkpoints, with no notice, though the manual says to start one that way to get them. So a long episode whose agent dies starts again from boot, and `replay --until` takes as long as the run did.
- **Cause:** Without `--data` its agents count as temporary and get a `trunk_shelf` (crates/cli/src/nodes/agent.rs:88), and crates/host/agent/src/node/trunks/periodic.rs:61 takes no checkpoints for a `Store::Shelf`.
- **Why it is open:** No fix has been tried yet. The tester suggested this: only the farm of one command goes without; or else the manual says `up --data`.
- **Test:** [its reproducer](../../reproducers/open/farm-from-up-takes-no-checkpoints.sh).
