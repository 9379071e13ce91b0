# A cut-off leader with an agent in a container loses every other host

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it showed:** An agent on the leader's machine has a network namespace and an address of its own. The machine is cut off for over 10 s. The leader fences the healthy hosts, and their callers' clusters fail. It did so before that fix too.
- **Cause:** `Host::new` takes an agent for local only if the leader can bind its address. Any other that is heard counts as proof that the leader is not cut off.
- **Fix:** A host that is reached vouches only for its own network. The leader tells networks apart by the address that its routing table gives it towards each agent, as that agent joins.
- **Weighed, and not built:** Comparing boot ids. Machines that were cloned from one snapshot share theirs, and the link would have to change.
- **Cost:** If a leader has two networks, and all of several hosts on one of them lose power, their callers' clusters fail only after ten minutes. With two controllers, a cut now brings a takeover, which fails the callers' clusters on the old leader's container agent. Before, those of the far hosts were lost. A tester saw that once.
- **What is left:** A leader that has one address towards all agents, as when it is in a container itself, still cannot tell which share its machine.
- **Test:** `a_host_that_is_heard_shows_only_that_its_own_network_works`. In the tester's script the cluster now outlasts the cut.
