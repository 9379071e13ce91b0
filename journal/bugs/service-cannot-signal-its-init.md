# `kill -CHLD 1` gave `EPERM` in a service

**Found by** a tester, a model, as a lead.

**How it showed.** A service with a `user`, or with no `CAP_KILL`, was refused the signals that init keeps to itself.

**Cause.** Any signal to process 1 took `CAP_KILL`. On Linux the same user needs none.

**Fix.** A container's init takes a signal from whoever may signal the command, and a machine's from root.

**Test.** `compose::services::a_service_needs_no_privilege_to_signal_its_init`.

**Cost.** None.
