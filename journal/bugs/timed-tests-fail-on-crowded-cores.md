# Two tests of the clock failed on crowded cores

**Found by** a run of CI that shared its machine with another, and traced by a model.

**How it showed.** In one whole run of five, `a_spin_ends_soon_after_the_store_that_it_waits_for` read 1.14 ms for a bound of 1 ms, and
`in_jump_mode_no_wait_is_early_or_later_than_on_linux` read 70 µs for a bound of 50.

**Cause.** Both read measured computing, so we take it for [host-load-flips-verdict](host-load-flips-verdict.md), which is open. That was not shown.
Charging work after timers may have made the second likelier.

**What was done.** No bound or workload changed. They and their siblings run first and alone, by `.config/nextest.toml`. That keeps them strict, and mends nothing in the product.
