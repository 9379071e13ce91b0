# Some rare calls answered as Linux would not

- **Found by:** A tester of the core, partly with stress-ng, and a tester of recent fixes. Both were models, and each saw its differences once. Some were leads from models that tested or mended their neighbours.

## Mended

A `nanosleep` of zero also skipped the timer slack, which was mended with the scheduler's work on the clock.
Each test also passes on Linux. None of the fixes has a known cost.

| how it showed | cause and fix | test |
|---|---|---|
| `sched_setaffinity` of another user's thread succeeded. | It lacked the check of the other scheduling calls. | `system_settings.c` |
| Terminals from `/dev/pts/2048` up were handed out, but gave `ENXIO`. | Their device numbers were past those that could be opened. | `system_settings.c` |
| `capget` of process 1 gave `ESRCH`. | That process is the kernel, which has no thread. It now has root's sets. | `system_rare_calls.c` |
| `madvise` took unknown advice for no pages, and gave `ENOMEM` for unmapped ones. | Advice was only looked at for each mapping. It is now checked first. | `system_rare_calls.c` |
| `SIGXCPU` did not raise the soft `RLIMIT_CPU`. | Only the timer knew the second of the next signal. The limit now follows it. | `system_rare_calls.c` |
| `io_submit` did not zero `aio_key`. | It never wrote to the request. So one in read-only memory now gives `EFAULT`, as on Linux. | `io_async.c` |
| A first thread that had exited was left out of `stat`, `status`, and the links and names of `/proc/PID/task`. | They showed the list of living threads. They now add that one. | `proc_folder_counts.c` |
| `recvmmsg` dropped an error that followed its first message. | The socket file now keeps it for the next call, above all families, so none needs a way to put one back. The call also writes back its time-out. | `system_rare_calls.c` |
| `__WNOTHREAD` was ignored. | A child knew its maker, and a tracee now knows who attached. An adopted child is the oldest thread's, which answers the earlier fear of a wrong `ECHILD`. | `system_rare_calls.c` |
| `/proc/PID/fd` showed another thread's descriptors once the first had exited. | It shared a fallback with `cwd`, `root` and `mounts`, which keep it by design. | `system_rare_calls.c` |
| A tracer that was not the parent, or that traced a second thread, got `ECHILD` for the death. | A dead tracee now stays on its tracer's list, and its parent hears nothing until the tracer has waited or gone. So any tracer may now use `PTRACE_CONT`. | `system_rare_calls.c` |
| Terminals from `/dev/pts/256` up had major numbers from 137 on. | The minor number was added to a packed device number. | `system_settings.c` |
| A reader under `SO_RCVLOWAT` lost what had come if its connection was [dissolved](dissolved-connection-gives-a-waiter-its-error.md). | It took nothing before the mark. As on Linux, it now takes what is there and then waits for a whole mark more. | `system_rare_calls.c` |
