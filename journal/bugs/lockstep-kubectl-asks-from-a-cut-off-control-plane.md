# `lockstep kubectl` asks a control plane that is cut off

- **Found by:** A tester, a model.
- **How it shows:** `lockstep kubectl` gets no answer from a cluster whose API works, if the first of three control planes is partitioned at that time, and no flag chooses another node.
- **Cause:** In crates/cli/src/run/kubectl.rs:85-87 runs kubectl on the first node that is running, whether or not that node reaches the balancer, or has a kubeconfig after a `wipe`. Read.
- **Why it is open:** No fix has been tried yet. The tester suggested this: ask from a member that reaches an API server, or try the next node.
- **Test:** [its reproducer](../../reproducers/open/lockstep-kubectl-asks-from-a-cut-off-control-plane.sh).
