# Many `mute` patterns can stop an agent

- **Found by:** A tester, a model.
- **How it shows:** One team's submission of 62 kB, whose sweeps have many `mute` patterns, takes gigabytes and stops the agent for so long that its host is lost, with another team's running episode. The leader compiles the patterns on one of its few serving threads, so three such submissions stopped all teams' requests for 13 s (seen).
- **Cause:** Known in part. crates/farm/episode/src/sweep.rs:445 compiles each sweep's patterns inside `validate`, and patterns.rs:39 prepares only the first 200 on another thread (read). The agent's stall and the memory are inferred to come from the same call.
- **Why it is open:** No fix has been tried yet. The tester suggested this: one limit on the patterns of a whole episode, checked before any is compiled, and no `validate` on a thread that serves links (crates/farm/controller/src/farm/clusters/launch.rs:83, and the agent's).
- **Test:** [its reproducer](../../reproducers/open/mutes-of-many-sweeps-make-hosts-lost.sh).
