# A signal during a lease break spun the guest's kernel

**Found by** a model that tested what guests store and compute. `real_limit` did not end the episode.

**Cause.** The wait took any waking for a change of the leases, and an interrupted task never sleeps.

**Fix.** An interruption gives `ERESTARTSYS`. That `real_limit` waited for a stuck guest is a fault of the agent, which this does not
change.

**Test.** `a_signal_ends_the_wait_for_a_lease` in `fs_leases.c`. The random calls now meet a lease too.

**Cost.** None that is known. Speed was not measured.
