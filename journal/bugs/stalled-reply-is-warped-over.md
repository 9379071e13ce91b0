# A reply that stalled was warped over on the way to an `--until`

- **Found by:** The model that made [idle connections](../idle-connections.md) stop holding, and shown by another.
- **Cause:** A connection was idle once its server had spoken last, waited to read, and had been silent for a second. A server that uses epoll does all three in the middle of a reply, or with a second request under way.
- **Fix:** A connection holds unless something shows that all its requests have been answered. For HTTP/1 and Redis's protocol the kernel counts requests and whole replies.
  For any other, the thread that wrote last must be blocked in a read of that socket, with no time limit. A server behind NAT, which used to count as finished, now needs the first kind of sign.
- **Tests:** `kept_alive::nor_while_a_server_that_waits_to_read_owes_the_rest_of_its_answer`, and those in `channel/exchanges.rs`, which cut each reply at every byte.
- **Cost:** An open connection to an epoll server over TLS, HTTP/2 or PostgreSQL's protocol now keeps the stock clock until it closes. Each `send` and each read of a stream notes its task. Not measured.
- **Later:** The rule about the thread [was wrong too](reply-handed-to-another-thread-is-warped-over.md), and is gone.

| rejected, on paper | why |
|---|---|
| Every open connection holds. | Redis's and HTTP's clients keep theirs, so each step after one request would take the stock time. |
| Only the rule about the thread. | Redis uses epoll. |
| Ask whether the client waits to read. | Go's client always does, and it may be on another machine. |
| Hold while the server has a timer. | Nearly every server always has one. |
