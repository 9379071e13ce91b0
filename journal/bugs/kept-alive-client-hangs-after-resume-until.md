# A kept-alive client slowed `resume --until`, and then hung

- **Found by:** A model, with Go's default HTTP client.
- **How it showed:** After one request through `forward`, going on from 5 s to 15 s took 10 s. The next request on that connection got no answer, though one on a new connection did.
- **Cause:** Any open connection was a hold, and only opening one asked a paused cluster to run.
- **Fix:** [An idle connection](../idle-connections.md) does not hold on the way to an `--until`, and new input runs the cluster as a new connection does. The same step takes 1.0 s.
- **Tests:** `kept_alive.rs`, and `test_an_advance_warps_past_a_connection_that_is_kept_alive` in Python.
