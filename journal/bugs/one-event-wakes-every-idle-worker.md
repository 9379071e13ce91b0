# Each event woke every idle worker, and all of that was charged

Found by the tester of the core, a model. With 500 workers in `read` on a pipe, `epoll_wait` or `accept`, a request read 500 to 640 µs, where Linux takes 10 to 100.

**Cause.** `WaitQueue::notify` woke every waiter.

**Fix.** Those calls, pipe writes and datagram receives wait in a line (`retry_in_turn`), and an event wakes the first that sleeps and is not held. In `epoll_wait` that is the latest, as on Linux.
A waiter that leaves always wakes the next, whether it took all, part or nothing, timed out, was interrupted or was killed. So a wake-up can end only at a waiter whose attempt finds nothing,
and all in a line wait for the same condition. Stream receives, eventfds and file locks still wake all their waiters. A request now reads 11 to 48 µs.

**Tests.** `crowds::pipe_readers`, `epoll_waiters`, `acceptors` and `datagram_receivers` failed before. `guest/io_pools.c` looks for lost wake-ups and checks the order of `epoll_wait`.
Its first draft expected one datagram to wake every `MSG_PEEK`, and hung on Linux, which wakes one. A guest wakes them all.

**Cost.** One vain wake-up for each event in a pool, of a few microseconds. An old seed gives another order.
