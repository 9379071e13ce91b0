# A stopped worker took the only `EPOLLEXCLUSIVE` wake-up

**Found by** a model that tried cases from public bug reports. Stock nginx hung after a `SIGSTOP` to one worker.

**Cause.** Any watcher of an epoll counted as a sleeper that would take the event.

**Fix.** Only a thread that is blocked in `epoll_wait`, and is not held, does. So a frozen one, or an outer epoll, claims nothing.

**Test.** `a_stopped_waiter_takes_no_exclusive_event` in `ipc_handover.c`.

**Cost.** None that is known. Speed was not measured.
