# Arming a timer is slow in a member that has very many

- **Found by:** A tester, a model.
- **How it shows:** Arming a timer costs a member time in proportion to the timers that it has armed: about 17 us with 128,000, against 0.5 us with 2,000.
- **Cause:** In crates/guest/kernel/src/sched/timer.rs:14 (read). All of a guest's timers are in one sorted VecDeque, so an insertion or a removal in the middle moves half of them.
- **Why it is open:** No fix has been tried yet. The tester suggested this: arming and cancelling must cost about the same however many timers there are.
- **Test:** [its reproducer](../../reproducers/open/arming-a-timer-slows-with-their-number.sh).
