# Ctrl-C or Ctrl-\ of `hold` left its command's children running

- **Found by:** The tester of the latest fixes, a model.
- **How it showed:** After a signal to the whole process group, a background child ran on with no hold: nearly always for SIGQUIT, and in 7% of rounds for SIGINT.
- **Cause:** The command died of the same signal, and the keeper took that for an ordinary end before it had heard of its own copy. It swallowed SIGQUIT altogether.
- **Fix:** The keeper takes SIGQUIT, SIGALRM, SIGUSR1 and SIGUSR2 for interrupts, and gives its runtime one more turn after the command's end. It has one thread, so its handler has run by then.
  A starter that is cut short also kills what it has adopted. It takes its words from the kernel, so that it works under `ld.so lockstep`.
- **Tests:** `mishaps::a_signal_that_ends_a_hold_and_its_command_together_leaves_no_child` and `a_hold_can_be_started_through_the_dynamic_loader`.
- **Cost:** A wait of a millisecond or two for each `hold`; not measured.
- **Later:** SIGKILL to the whole group has [a fix of its own](killed-group-of-hold-leaves-a-daemon.md).
