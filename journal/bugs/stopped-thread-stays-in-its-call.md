# A stopped thread stayed inside its call

**Found by** models that tested the guest kernel and read its code, one symptom at a time. Short transfers were found by the model that mended the rest.

**How it showed.** A stopped `splice` took bytes along, so another reader got later ones first. A stopped opener of a FIFO counted as an end of it.
A blocked `write`, `send` or `MSG_WAITALL` never came up short after a stop, so a program that ignores short counts passed. A freeze or a tracer
gave `epoll_wait` no `EINTR`. And under a tracer, each ignored signal began a time-out anew, so a sleep could last for ever.

**Cause.** A stop [only kept threads off the CPU](../signals.md). Each wait for which that shows had been given a rule of its own.

**Fix.** One rule, in `process/halt.rs`: a stop, a freeze or a tracer interrupts the call, and the thread halts once it is out. The parent, the tracer,
`/proc` and `cgroup.events` say so only then. A call that no handler ended is served again at once, and sleeps, `poll` and futex waits keep their first deadline.
The separate rules are gone.

**Test.** `signal_stops.c`, and `a_freeze_takes_threads_out_of_their_calls` in `cgroup_tree.c`. Six of the former's nine cases failed before. The others, and the
exclusive wake-up in the latter, had been mended with no test.

**Cost.** Three stores for each call. A stop wakes each waiting thread once, and waits for a flush that is under way, as on Linux. Speed was not measured.

**Failed.** The first version broke LeakSanitizer: a tracer that is no parent got `ECHILD` while its tracee was still leaving.
The guess that a stop or an ignored signal restarted a futex's time-out was wrong without a tracer.

**Left.** A parent in `vfork` halts where it is, so its stop is told sooner than on Linux.
