# A command's own death was excused after a `signal` fault

**Found by** a model that tested known issues. A helper got `KILL`, the server was then killed for memory, and the episode passed. A command
that had once handled a signal could also die of it at any later time.

**Cause.** The agent went by the exit code and the time alone.

**Fix.** The kernel decides, in `machine/signal_faults.rs`, since it knows who sent the fatal signal and which process ended how. A kill for
memory or by another process is never excused. A code that is passed on counts only within 1 s of the signalled process's own end with it.

**Test.** `a_kill_for_memory_or_a_much_later_exit_is_not_the_signals_doing`, and more cases in
`a_command_that_a_signal_ends_has_not_crashed_…`.

**Cost.** A shutdown of over 90 s that ends with 128 plus the signal is now the command's own. Within that time, such an exit cannot be told
from a shutdown, and is excused. The device's messages changed.
