# Work under one lock ran side by side (narrowed)

- **Found by:** The tester of the core, which was a model.
- **How it showed:** With four CPUs, four threads that worked under one mutex took as long as one.
- **Cause:** A burst runs whole and pays afterwards, so no thread ever found the lock held.
- **Fix:** If a burst that was split ends by waking a waiter of a mutex, or by ending another's spin, its process earns 12 more splits, each for when another thread is due
  (`sched/exposure.rs`). That keeps itself going while the lock is contended. Under a mutex four threads now take 4.3 to 4.9 times one's time, where Linux takes 4.0
  to 5.3. Under a spin lock they took 1.5 to 1.9 times, and now err long.
  A semaphore counts too, if its value is one and its waker's last wait was for it. One that only signals is waited for by other threads than post it. Four threads then took 4.1 to 5.1 times
  one's time in 20 runs, and 1.0 to 1.2 before.
- **Test:** `paying_afterwards::work_under_one_lock_takes_turns`, `work_under_one_semaphore_takes_turns` and `work_under_one_spin_lock_takes_turns`.
- **Cost:** Real time while a lock is contended. On a crowded machine the reproducer went from 1.0 to 2.6 s with a mutex or a semaphore, and from 7 to 40 s or more with a spin lock.
  80 ms of work under a spin lock read 96 to 177 ms in 48 runs, with a median of 122.
- **A first version lapsed:** it read 45 to 106 ms, and its test failed once in ten. The waiters' bursts used up the tries, and were split before they were seen to spin.
  A split in a known spin's code now looks first, and a try that finds a spin is not counted.
- **Tried, and left:** A mutex's sign is a futex word of zero at its wake, so locks that are made of a condition, and those of Go and Java, are not recognised. The case stays
  open with a condition. Counting every wake was argued: each condition's hand-over would then keep the splits going. So was counting any word that one thread both waits on and wakes, but Python's interpreter lock is such a one, and
  Go and Java park each thread on a word of its own.
