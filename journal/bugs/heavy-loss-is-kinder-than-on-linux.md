# TCP under heavy loss on a short path is kinder than Linux's

**Found by** `benches/transfers.py`, and traced by a model with Linux's `tcp_probe` events under QEMU.

**Cause.** Cubic's step was reckoned at each acknowledgement. Linux keeps it for 32 ms while the window stands, and follows the curve only once in a tick.
On a short path that is many round trips, so a window of two stays two, and more losses need a time-out.

**Fix.** Both rules, and Linux's rounding of the reno estimate. These are the guests' times over Linux's, on a round trip of 0.5 ms:

| case | before | the first rule alone | both | with the rounding |
|---|---|---|---|---|
| 1 MB, 10 Mbit/s, 10% loss | 0.57 | 1.04 | 0.85 | 1.00 |
| 100 MB, 10 Mbit/s, 10% | 0.54 | 0.89 | 0.90 | 1.00 |
| 100 MB, no limit, 1% | 0.77 | 2.02 | 0.81 | 0.87 |
| 100 MB, no limit, 10% | 0.63 | 1.34 | 0.53 | 0.66 |

Each figure for 100 MB is of one transfer. Linux's own varied by 14% in four runs at 1%.

**Test.** `on_a_short_path_cubic_keeps_its_step_for_many_round_trips` in `congestion.rs`.

**Cost.** Lossy short paths are slower in cluster time, and an old seed gives another run there.

**Left.** The last row. Linux had 94 time-outs in 10 MB, and the stack about 60. `heavy_loss_on_a_short_path_costs_what_it_does_on_linux` in the stack's tests is expected to fail.

**Failed.** Not taking duplicates as proof that a link reorders changed that time by under 1%, and was dropped.
