# A timer loses most of its ticks under ThreadSanitizer

- **Found by:** A tester, a model.
- **How it shows:** A busy program under ThreadSanitizer gets only one in seven signals of a 1 ms timer, where Linux gives it all of them.
- **Cause:** Inferred. Without the sanitizer it gets every signal, so the budget for splitting bursts (crates/guest/kernel/src/sched/burst.rs) seems to run out, and signals wait for the host's tick. That is the cause of the known issue "A short task can beat a shorter time-out".
- **Why it is open:** No fix has been tried yet. The tester suggested this: deliver a timer's signal when it is due. The program of seed 7310074 in checks/busy_replays.py, whose hang journal/first-touches.md puts down to the sanitizer, is of this kind: it never ended in 4 of 70 guests, and in 0 of 410 runs on Linux.
- **Test:** [its reproducer](../../reproducers/open/timer-loses-most-ticks-under-threadsanitizer.sh).
