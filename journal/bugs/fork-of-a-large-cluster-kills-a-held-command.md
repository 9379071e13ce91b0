# A long fork ends a `hold`

- **Found by:** A tester, a model.
- **How it shows:** A fork or a save that takes over 4 s ends every `lockstep hold` on its source: the held command is killed, and `hold` exits with 3.
- **Cause:** In crates/host/agent/src/part/run.rs:102 (read). The shard's one thread copies the members, and answers no renewal meanwhile. The client gives up 5 s after its last renewal (crates/cli/src/cluster/hold.rs:14), though the cluster stood still and could not warp.
- **Why it is open:** No fix has been tried yet. The tester suggested this: time for which a cluster stands still for a fork or a save must not count against a hold that its client renews, as in a move. Python's holds have a lease of 20 s (python/src/lockstep/cluster.py:22), and are renewed in the same way.
- **Test:** [its reproducer](../../reproducers/open/fork-of-a-large-cluster-kills-a-held-command.sh).
