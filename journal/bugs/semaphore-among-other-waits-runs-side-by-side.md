# Short jobs under a semaphore ran side by side if their threads also waited for something else

- **Found by:** a tester of the guest kernel, a model.
- **Showed as:** Four threads that each did 60 µs under one semaphore and then waited on a futex kept 2.4 to 2.8 CPUs busy, where Linux has one.
- **Cause:** A semaphore [counted as a lock](work-under-one-lock-runs-side-by-side.md) only if it was the last futex that its poster had waited for, and any other wait displaced it.
- **Fix:** A thread remembers the last 16 different futexes that it waited for (`sched/exposure.rs`). The reproducer now shows 1.2 to 1.6 CPUs, and a mutex 1.2 to 1.5.
- **Test:** `paying_afterwards::so_it_does_among_other_waits`. Without the fix it failed in 3 of 8 runs.
- **Cost:** 128 bytes for each thread, and a search of them at each wait, which was not measured. Such programs now pay for splits: the test's run went from 0.3 s to some 2.5 s.
- **Left:** A thread that waits for 16 other futexes forgets the semaphore until it next has to wait for it.
