# A long `exec` said that the farm could not be reached

- **Found by:** A tester, which was a model.
- **How it showed:** Over 64 kB of arguments gave "cannot reach the farm".
- **Cause:** The command is in the URL, which the HTTP library limits.
- **Fix:** The client says what the limit is, and exits with 2.
- **Test:** `streams::what_a_request_cannot_carry_or_should_not_have_is_refused_as_bad_input`, end to end.
- **Cost:** None measured.
- **Tried, and left:** The limit stays, since sending the command in a frame would change the documented socket.
