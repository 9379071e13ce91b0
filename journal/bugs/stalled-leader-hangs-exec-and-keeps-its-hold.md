# A stalled leader kept the hold of an `exec`

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** 20 s after its caller had gone, the paused cluster still ran.
- **Cause:** The agent's stream outlived the link that had opened it.
- **Fix:** Each link begins with the name of the controller's process, and an agent ends its streams when that changes. It also ends a command or a
  connection whose controller is silent for 10 s.
- **Test:** `streams::a_command_under_a_stalled_leader_is_cut_and_holds_nothing`, end to end.
- **Cost:** A lone controller that stalls for over 10 s now costs its `exec` and `forward` connections.
- **Tried, and left:** Ending streams with each link would have cut them at every stall of 3 s.
