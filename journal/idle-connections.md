# Connections that are kept alive

## The problem

Every open connection through `forward` was a hold. Most clients keep theirs, so after one request `resume --until` took the stock time, and [the next request hung](bugs/kept-alive-client-hangs-after-resume-until.md).
But no warp may cut across a caller's operation, and bytes do not say where one ends.

## Options

Only the last was built.

| rule | against it |
|---|---|
| Close connections at `resume --until`. | It cuts requests, and loses sessions, transactions and watches. |
| Hold only while bytes move. | A request that waits for its answer is silent. |
| An idle connection never holds. | A cluster that runs free would reach its limit between two statements of a client. |
| Parse HTTP. | It helps neither TLS nor any other protocol. |
| An idle connection does not hold back a caller's own order to pass time. | It needs a safe meaning of idle. |

## What idle means

The guest's kernel decides, since it sees both ends. When in doubt the connection holds, which costs only time.

- **The server spoke last,** and the agent has passed all of that on. A request with no answer holds for ever.
- **A second has passed.** A client in a loop of requests is between two of them most of the time. So each such order costs up to a second.
- **The server waits to read the socket.** One that sleeps halfway through a reply does not.

A byte from the server ends the window as a packet does, so no warp passes it. The agent keeps it back until the hold is granted and the warp log is flushed, as for a new connection.

Python's `forward` block has a hold of its own, which keeps the cluster running. That one now yields in the same way, and leaves it to the connections.

## What is left

- A server that uses epoll always waits to read. If it stalls for a second halfway through a reply, or with a second request under way, the stall is warped over. The client then gets the rest sooner, and nothing of its own times out. But a heartbeat that it would have sent meanwhile is missing.
- A client that speaks last goes on holding, though its next request does not hang. HTTP/2 does so when it acknowledges settings or widens its window, and under TLS that looks like a request with no answer yet.
  With Go's default client and server, four steps of 15 s took 1.0 s each over HTTP/1.1. Over HTTP/2 they took 15 s after the first request, 15 s after a reply of 3 MB, and then 1.0 s twice.
  Telling an acknowledgement by its size was rejected: a compressed request is as small.
- Input does not undo a `pause`, as it does the end of an `--until`. A pause could otherwise never stop a client that makes load.

## A second look

Another model asked whether a warp in a stalled reply breaks the promise that none comes while a message or a hold is in flight. No byte is in flight then, the caller itself has ordered
the time to pass, and the rest of the reply ends the warp as a packet does. So clocks and verdicts stay right. But the warp does cut across a request, so it is
[a known issue](bugs/stalled-reply-is-warped-over.md). HTTP/2's last acknowledgement, and a member that is frozen just after a request, only make the cluster decline to warp, which is always correct.

## A third look

That issue has since been [mended](bugs/stalled-reply-is-warped-over.md): to wait to read is no longer enough.
