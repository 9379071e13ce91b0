# A paused host hung `exec`, `logs` and `forward`

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** They still hung 30 s after the cluster had failed.
- **Cause:** The controller waited on the agent's socket, which its kernel kept open.
- **Fix:** An agent pings on each idle stream, and the controller ends one with an error after ten missed pings. That covers `cp`, `core` and
  downloads too.
- **Test:** `streams::streams_from_a_paused_host_end_in_errors`, end to end.
- **Cost:** A ping a second on an idle stream.
