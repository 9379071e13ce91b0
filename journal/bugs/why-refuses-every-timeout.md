# `why` refused every timeout

**Found by** a model that tried the command on each kind of outcome.

**Cause.** The first round forks at the run's end too. A timeout ends at `limit`, and an episode that forks there is refused, so the command exited with "raise `limit`". Its tests had only failures.

**Fix.** The last fork is a nanosecond before the limit. Leaving that fork out would also do, but a jump in the run's last sixth would then have no point after it.

**Test.** `it_names_the_fault_behind_a_timeout`.
