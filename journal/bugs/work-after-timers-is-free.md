# Work after a timer was free

- **Found by:** The tester of the core, which was a model.
- **How it showed:** 100 threads that slept and then worked for 80 µs did 400 ms of work in under 100 ms on one CPU.
- **Cause:** Up to 100 µs after each timer was written off for waking up, and so was a debt from before a sleep, whether or not any CPU had been idle.
- **Fix:** Both come out of the CPUs' spare time (`sched/spare.rs`), of which at most 1 ms is saved up. A twentieth of all time counts as spare, so
  that a heartbeat beside a busy thread is still excused its cold caches. The 400 ms now read 428 to 446.
- **Test:** `paying_afterwards::work_after_timers_overloads_a_cpu`.
- **Cost:** An overloaded member can still do 5% too much. Speed was not measured.
- **Tried, and left:** Only putting the allowance off was argued: the next job between two readings would read up to 100 µs too long.
