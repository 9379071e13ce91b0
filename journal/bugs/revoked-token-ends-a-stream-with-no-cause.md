# A revoked token ended `exec` and `logs --follow` with an error of TLS

- **Cause:** A reply that has begun can only be cut.
- **Fix:** When any stream of a team's token breaks, the client pings once, and gives a 401 in place of the cut. So both commands name the token, and exit with 2.
- **Rejected:** A last frame from the leader. It serves only WebSockets, and would wait behind output that a revoked caller does not read.
- **Test:** `revoking_a_token_cuts_its_open_streams_through_any_controller` now checks the message and the code.
