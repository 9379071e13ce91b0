# Three tests of the clock failed on crowded cores

**Found by** runs of CI that shared their machine, and traced by a model. All three were faults of the product.
Figures are from debug builds on a 32-vCPU VM at a load of 70 to 95, with old and new run alternately or side by side.

## Spins read milliseconds

`cpus::a_spin_ends_soon_after_the_store_that_it_waits_for` had a round of over 1 ms in 13 of 24 runs.

- **Cause:** Vain looks for spins shared one credit of 20 ms. On a crowded host, cold code with no loop lasts long enough to be looked at, and following it for
  512 steps took 12 ms. Two such looks left the member blind to every new spin for up to 1.2 s of CPU time. Looks that found a loop that counts were paid for as vain too.
- **Fix:** `sched/looking.rs`. A burst under 0.5 ms gets only a glance of 48 steps a round, and glances have a purse of their own. A loop that a store ends costs neither purse.
  None of 24 runs failed, and the slowest round was 161 µs.
- **Test:** That test asks for one run again, where for a while the best of four would do. `cpus::a_spin_is_found_after_work_that_was_looked_at_in_vain` is new. Its program failed 6 of 24 runs before.
- **Cost:** Looks may take 2% of the CPU time of a member with several CPUs, where they had 1%.
- **Left:** After long work both purses are empty, and a new spin may wait for about 0.1 s to be found.

## Timers and echoes read late

These were `timers::in_jump_mode_no_wait_is_early_or_later_than_on_linux` and `time::an_echo_takes_two_base_latencies_beside_busy_members`, on two hosts. A trace of each charge showed four causes.

1. A lap that has waited for its core is checked against the CPU clock, which was read only after every eighth hand-off. So it was charged up to seven hand-offs. That clock is now read after each slow one.
2. Beginning a turn with cold caches took the kernel 10 to 95 µs, which the program paid. After a slow hand-off that now costs at most 5 µs, and as much for each packet.
3. Waking up is left out only if the first step after the timer has a sample. Otherwise it was charged before the next sleep. After a slow hand-off that step now has one.
4. Losing the core and getting it back added 60 to 80 µs to a step of 3 µs. What a slow hand-off usually costs on this host, up to 60 µs, is now taken off such a lap.

| | before | 1 to 3 | all four |
|---|---|---|---|
| ways of waiting whose median was over 50 µs late, of 928 | 2 to 12 | 0 to 3 | 0 |
| those of which one wait in nine was | 520 to 562 | 143 to 267 | 104 to 146 |
| the median echo, µs | 820 to 858 | 645 to 670 | 637 to 656 |
| runs of 16 with under 27 prompt echoes | 3 to 8 | 0 | 0 |

**Cost:** Up to four more readings of the host's clocks at a hand-off of over 16 µs. With the change for spins, 150 s of the etcd example took 3 to 5% longer in debug builds (`interleave.py`, three pairs each with one CPU and four). A job that loses its core can read up to 60 µs short.

## Guesses that failed

We first took all three for [the host's load](host-load-flips-verdict.md), and ran the tests alone. The spin's still failed. They run among the others again.

`charges.c` holds the scheduler to 125 µs every time. One reading in a run may be up to 4 ms late, which is [Linux's own lateness](../splits-and-spins.md#three-smaller-things).
