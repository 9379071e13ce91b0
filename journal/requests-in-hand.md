# A long wait asks after its own request

Behind a TCP balancer, commands hung for over ten minutes at a stalled leader, since their probes reached its successor. Only the last of these ways was built.

| way | what is wrong with it |
|---|---|
| Beats on the connection | A JSON reply would have to send its status before it is known, which changes the API for every caller |
| Ask again every so often | `start --until` would boot again, and an `exec` cannot be repeated |
| Give up when the leader's term changes | It misses a request that goes to the old leader after the change: on a pooled connection, or before the balancer's check has failed |
| Number each request, and ask whether the farm has it | chosen |

A controller notes a number until the reply or the WebSocket ends. One that lacks it asks the leader. With no balancer the question reaches the controller that has the request, so the answer is exact.
Callers count denials and not time, so that a suspension of their own does nothing. A body of over 1 MiB gets no number, since a proxy may gather it for long.

What is left: a stream that a stalled *follower* passes on is noticed only once the leader has ended it. A proxy that holds a request back for over 15 s makes it count as lost.
