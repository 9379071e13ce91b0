# Some rare calls answer as Linux would not

Open. Its script is in `reproducers/open`.

- **Found by:** A tester of the core, which was a model, partly with stress-ng.
- **Mended:** `sched_setaffinity` of another user's thread now gives `EPERM`. Terminals from `/dev/pts/2048` up were handed out, but their device numbers were past those that could be opened.
  Both have tests in `system_settings.c`, and no known cost.
- **Left, with no attempt:** `recvmmsg` drops an error that follows its first message, which Linux keeps for the next call. `__WNOTHREAD` is ignored. `SIGXCPU` does not raise the soft `RLIMIT_CPU`.
  `capget` of process 1 gives `ESRCH`. `madvise` takes unknown advice for no pages.
- **Seen once, and not in the script:** `nanosleep` of zero takes 1 µs and not the timer slack, and `/proc/PID/stat` leaves a first thread that has exited out of its count.
