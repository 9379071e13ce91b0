# A cut-off leader with an agent in a container loses every other host

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it shows:** An agent on the leader's machine has a network namespace and an address of its own. The machine is cut off for over 10 s. The leader fences the healthy hosts, and their callers' clusters fail. It did so before that fix too.
- **Cause:** `Host::new` takes an agent for local only if the leader can bind its address. Any other that is heard counts as proof that the leader is not cut off.
- **Fix:** None. It is open, and was found too late for an attempt.
- **Test:** `reproducers/open/cut-off-leader-with-an-agent-in-a-container-loses-every-other-host.sh`.
