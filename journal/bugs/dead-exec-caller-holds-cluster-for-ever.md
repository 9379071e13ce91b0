# A dead caller with unread input held its cluster for ever

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** 40 s after its caller had ended, the command lived and the paused cluster ran.
- **Cause:** The caller's close waited behind its input, and neither the controller nor the agent was reading.
- **Fix:** A node whose input is backed up pings, and a closed socket answers with a reset. `forward` watches its local socket for a reset in the same
  way, and probes it.
- **Test:** `streams::a_caller_that_dies_with_its_input_backed_up_holds_nothing`, end to end.
- **Cost:** Callers may see WebSocket pings, but only while their input waits.
- **Tried, and left:** A client of `forward` that closes in order keeps its hold until the server has read what it sent, since ending it sooner would
  lose that.
