# An `exec` that was answered with 503 had run

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** A caller that repeated it, as the manual allows, ran its command twice.
- **Cause:** The agent started the command before the controller had decided its reply.
- **Fix:** For a member that is running, the agent waits for the controller's first ping, which comes once the caller has the socket.
- **Test:** `reproducers/mended/exec-refused-with-503-has-run.sh`.
- **Cost:** One more message. The rarer refusals, such as too many connections, come as the last frame and not as 409.
- **Tried, and left:** A member that boots in the very moment of the request may still start its command at once.
