# Signals must not move deadlines

*Stops and restarts are replaced by [Linux's own rule](bugs/stopped-thread-stays-in-its-call.md).*

No guest timer may fire late in jump mode. Linux ends a wait for any signal that needs attention, even one that turns out to
do nothing, and then restarts the call. To keep the deadline it saves a restart block for each kind of timed wait. Any kind
that is missed sleeps its whole length again.

A guest's calls block on their own kernel stacks, which allows a simpler rule: **a wait ends only if a handler will run or the
thread will die.** Then no timed call is ever restarted, and no call needs restart state. This was chosen by reasoning;
restart blocks were not built.

- A stop does not interrupt. It keeps the process's tasks off the run queue, while their timers stay armed. A stopped process
  is idle, so warps go on. A futex wake does not count a stopped waiter, or it could swallow a wake-up that a running process
  needs.
- One function, `retarget`, decides which threads are interrupted, and runs after every change to a mask or a queue. A signal
  that someone else takes first withdraws the interruption before the sleeper has acted on it.
- A thread takes its signals before it can be preempted, so that the one which ended its wait is still there.

The price is one visible difference: after a stop, Linux ends `epoll_wait` and a few others with `EINTR`, and a guest does not.
(Those waits now end so too, and a stop uses none of `select`'s time: see [the comparison with Linux](comparison-with-linux.md).)

## The hole in the first version

The first version copied Linux's test for dropping an ignored signal: keep it if the process's first thread blocks it. Another
thread was then woken to discard it, and its sleep began again. `posix_spawn` blocks all signals for a moment, and `SIGCHLD` is
ignored by default, so ordinary programs could meet this.

CPython's signal, threading, subprocess and multiprocessing tests and Go's `os/signal` tests did not notice. It was found by
reading the code against the rule. A test that sends an ignored signal every 100 ms showed a 2 s sleep still going after 10 s.
Now an ignored signal is kept only if a thread waits for it or all threads block it (`b689c59`).

## Periodic timers

Linux re-arms a periodic timer when its signal is taken. A guest re-arms it when it fires, and adds to the overrun count if
the signal is still queued. That is one path for `alarm`, interval timers, POSIX timers and `RLIMIT_CPU`. It costs a warp for
each period of a timer whose signal is blocked or ignored. A timer on a CPU clock is a timer on cluster time that checks
again, at least 4 ms apart, so an idle program with a profiler running costs up to 250 warps a second.
