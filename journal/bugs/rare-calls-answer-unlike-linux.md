# Some rare calls answer as Linux would not

Open. Its script is in `reproducers/open`.

- **Found by:** A tester of the core, partly with stress-ng, and a tester of recent fixes. Both were models, and each saw its differences once. The last three below were leads from models that tested or mended their neighbours.

## Mended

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

## Left, with no attempt

- `recvmmsg` drops an error that follows its first message, which Linux keeps for the next call. Each family of sockets would need a way to put an error back.
  Looking before each message is not enough, since the error can come during the wait.
- `__WNOTHREAD` is ignored. A child knows the thread that made it, but a tracer is a whole process, and so is the parent of an adopted child.
  A filter by maker alone would give `ECHILD` to some waits that now work.
- `nanosleep` of zero takes 1 µs, and not the 50 µs of timer slack. Spin loops depend on it.
- Once the first thread has exited, `/proc/PID/fd` shows another thread's descriptors, where Linux shows none. `cwd`, `root` and `mounts` do the same, by design.
- A tracer that is not the parent, or that traces a thread other than the first, gets `ECHILD` instead of the tracee's death. `wait` takes only stops from tracees, and deaths from children.
- Terminals from `/dev/pts/256` up have the major numbers from 137 on, where Linux has 136 and a larger minor. A terminal's number is added to a device number whose minor has 8 bits.
- A reader that waits under `SO_RCVLOWAT` gets `EPIPE` if its connection is [dissolved](dissolved-connection-gives-a-waiter-its-error.md), where Linux gives the bytes that had come. It takes nothing until the mark is reached.
