# The kernel stored into a flushed file after the power was cut

**Found by** a model that tested what guests store and compute. A robust mutex came back as `EOWNERDEAD`, where a real machine leaves it
locked.

**Cause.** A power-off ends threads as a kill does, which releases their robust lists.

**Fix.** Nothing is released while the member is off. A write, truncation or first store by a call that is being unwound then fails too.

**Test.** `a_power_loss_leaves_a_robust_mutex_locked`.

**Cost.** None that is known. Speed was not measured.

**Not taken.** Switching the disk's tracking off first would make any such late write durable.
