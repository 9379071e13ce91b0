# The ring of an AIO context never showed a completion

- **Found by:** A tester of Linux programs, which was a model.
- **How it showed:** `qemu-storage-daemon` with `aio=native` was woken by its eventfd, found the ring empty, and slept for ever. It never calls `io_getevents`.
- **Cause:** Completions were kept in the kernel, and the context's page held zeros. That sends libaio to the kernel, but QEMU does not check the ring's magic number.
- **Fix:** The ring has Linux's layout, in shared memory, and is the only place that holds completions. The kernel keeps its own size and tail, and takes the head modulo that size.
  It reaches the ring as it does any program's memory, after checking that the address still maps it, so replays and forks need nothing new. As on Linux, a request that is under way
  has a claim to a slot, `io_getevents` takes completions as they come, and a child of `fork` has no context.
- **Test:** `io_async.c`. MariaDB, in the Galera example, passes too.
- **Cost:** The pages of a ring that have been used count as memory, at 64 bytes for each event asked for. Each completion takes a few more copies. Not measured.
- **Still unlike Linux:** A completion is lost if the program has unmapped or write-protected the part of the ring that it goes to, or has moved the ring during the request. The ring's `id` is always zero.
