# `mremap` is slow beside scattered shared memory

- **Found by:** A tester, a model.
- **How it shows:** Once a process has used a large table in shared memory at scattered places, each `mremap` of its private memory, as in a large `realloc`, takes tens of milliseconds of real time, so a program of 0.2 s reaches a `real_limit` of 20 s. The last release takes 1 s.
- **Cause:** In crates/guest/kernel/src/mm/calls.rs:187 calls catch_up_on_loose for every move, whatever is moved, and that lists the whole table again (mm/shared.rs, list_loose). mm/peak.rs:110 asks first whether the range is shared. Read.
- **Why it is open:** No fix has been tried yet. The tester suggested this: list loose memory only when some of it leaves the space, and only that part. An MADV_DONTNEED or an munmap of a few shared pages lists the whole table too: a mix of such calls took over 50 s for 2 s of cluster time, and 13 s in all with free computing.
- **Test:** [its reproducer](../../reproducers/open/mremap-crawls-beside-scattered-shared-memory.sh).
