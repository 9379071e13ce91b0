# Work under one lock ran side by side (narrowed)

- **Found by:** The tester of the core, which was a model.
- **How it showed:** With four CPUs, four threads that worked under one mutex took as long as one.
- **Cause:** A burst runs whole and pays afterwards, so no thread ever found the lock held.
- **Fix:** If a burst that was split ends by waking a waiter of a mutex, its process earns 12 more splits, each for when another thread is due
  (`sched/exposure.rs`). That keeps itself going while the lock is contended. Four threads now take 4.3 to 4.9 times one's time, where Linux takes 4.0
  to 5.3.
- **Test:** `paying_afterwards::work_under_one_lock_takes_turns`.
- **Cost:** Real time while a mutex is contended: the reproducer went from 1.0 to 2.6 s in one pair of runs on a crowded machine.
- **Tried, and left:** The sign is a futex word of zero at its wake, so spin locks and the locks of Go and Java are not recognised. The case stays
  open with a spin lock. Counting every wake was argued: each condition's hand-over would then keep the splits going.
