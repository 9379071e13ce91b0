# `rm` gives up when its controller dies

- **Found by:** A model, which killed the leader of two controllers during an `rm` of 80 clusters. It printed 39 ids and exited with 3. `start --until`, `wait` and `logs --follow` came through a kill and a stall whole.
- **Cause:** A removal is sent only once, since a second would be told that there is no such cluster.
- **Considered, and not built:** To send it again, and take that answer to a later try for success.
