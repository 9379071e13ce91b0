# `readdress` of a Kubernetes node failed the run

**Found by** a run with one worker. 4 ms after the fault, Lockstep's own program on the node exited with "Cannot assign requested address", and the verdict was `fail`. No release had this.

**Cause.** A node's plan, certificates and routes hold the addresses that the episode gave. A search that drew `readdress` would have reported this as the user's bug.

**Fix.** The members of a Kubernetes cluster keep their addresses. A fault that names one is refused, sweeps draw it for other members only, and one that chooses such a member when it comes due counts as having done nothing.

**Test.** `no_fault_gives_a_node_another_address`.
