# The leader's lease stood still in a suspend

**Found by** a model, by reading.

**Cause.** The lease was timed by `CLOCK_MONOTONIC`. A leader that woke took its lease for fresh, and could answer reads from memory while another led.

**Fix.** `term/lease.rs` reads `CLOCK_BOOTTIME`.

**The other leases** must not count a suspend, and do not. The leader's is the only one whose holder acts on its own reading. Hosts', owners', holds' and forks' leases are timed by whoever grants them, and hold until that ends them.
Counting a suspend there would only blame others for the grantor's own sleep: a laptop that woke would lose every cluster. An agent that wakes needs no clock to be fenced, since the leader no longer takes its results.

**Test.** `a_leader_that_wakes_from_a_suspend_answers_nothing_until_it_has_renewed` stops the runtime's clock while real time passes. `the_clock_is_the_one_that_counts_a_suspend` runs in a time namespace. No machine was suspended.

**Limit.** A hypervisor that hides a pause from both clocks still allows half a second of stale reads. No write depends on a clock.
