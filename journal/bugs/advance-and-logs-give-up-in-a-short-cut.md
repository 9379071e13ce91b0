# `advance()` and `logs` give up in a short cut

- **Found by:** A tester of the latest fixes, a model.
- **How it showed:** The farm's only host was cut off for 20 s. They gave up at 10 s, as did `resume` and `forward`, though the cluster lived.
- **Cause:** Each reads the status first. That has lately become 409 for such a host, which no client retries.
- **Fix:** None: it is open, with no time for an attempt. To undo the 409 would bring back a hang of `wait` after a power loss.
- **Test:** `reproducers/open/advance-and-logs-give-up-in-a-short-cut.sh`.
