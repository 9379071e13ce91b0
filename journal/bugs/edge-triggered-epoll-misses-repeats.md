# Edge-triggered epoll missed Linux's repeats of `EPOLLOUT`

**Found by** a model that tried the limits that the journal and manual recorded. A writer that sent one message for each edge hung.

**Cause.** Only senders that had found no room were woken.

**Fix.** A Unix sender is told whenever a message is used up while it has some waiting, and a UDP socket after each send.

**Test.** `io_edges.c`.

**Cost.** Programs that watch such sockets for `EPOLLOUT`, as Go does, wake more often, as on Linux. Not measured.
