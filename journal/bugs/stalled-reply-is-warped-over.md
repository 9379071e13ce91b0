# A reply that stalls is warped over on the way to an `--until`

**Found by** the model that made [idle connections](../idle-connections.md) stop holding, and shown by another.

**Cause.** A connection is idle once its server has spoken last, waits to read, and has been silent for a second. A server that uses epoll does all three in the middle of a reply.

| way out | why not |
|---|---|
| Every open connection holds, as it did | One request with a client that keeps its connection makes each later step take the stock time. |
| Read HTTP's framing | TLS hides it, and it helps no other protocol. |
| Ask whether the client waits to read | Go's client always does, and it may be on another machine. |
| Hold while the server has a timer | Nearly every server always has one. |

These were weighed on paper. The two states are the same in both kernels, so only the protocol can tell them apart.

**What it costs.** The client gets the rest of its reply sooner, and heartbeats that it would have sent meanwhile are missing. `lockstep hold` keeps real time.
