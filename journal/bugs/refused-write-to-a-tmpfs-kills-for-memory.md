# A refused write to a tmpfs kills for memory

- **Found by:** A model that ran 50 kinds of call on shared memory and files in memory, on Linux, on 0ff946fc and on f4ba2c76.
- **How it showed:** Under a `memory.max`, a `fallocate` of more than a tmpfs holds got a process killed, where Linux and 0ff946fc give `ENOSPC`. So did a call that a seal or `RLIMIT_FSIZE` refuses or cuts short.
- **Cause:** Since 56fec295 a call asked for room for all of its range, before the checks that refuse it.
- **Fix:** It asks only for what it may take.
- **Test:** `cgroup_refusals.c`, which Linux judges too.
