# A server never heard that its `forward` client had gone

- **Found by:** The tester of the fixes to the farm, a model.
- **How it showed:** Ten heartbeats to a client that had closed all succeeded.
- **Cause:** [Such a connection holds nothing](closed-connection-holds-for-ever.md), so the cluster warped past the reset from the real socket.
- **Fix:** The agent closes the connection at the first such write, and no warp passes that.
- **Test:** `a_server_that_writes_to_a_client_that_has_closed_is_soon_told`.
