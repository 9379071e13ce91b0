# TCP under heavy loss on a short path was kinder than Linux's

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

## The last row

**Cause.** Once a link was taken to reorder, every acknowledgement grew the window, also one that only reported segments past a hole. One duplicate was proof enough, and lost
acknowledgements cause those. Linux grows so only after a segment was overtaken by more than three. A model found this by comparing `/proc/net/netstat` with counters in the stack.

**Fix.** The scoreboard keeps that distance. These are means for 20 MB at 10% of loss, of 10 runs on Linux and of 50 or 100 seeds on the stack alone:

| | Linux 6.1 | before | after |
|---|---|---|---|
| seconds, on a round trip of 0.5 ms | 67 (47 to 81) | 58 | 73 |
| its time-outs | 180 | 132 | 167 |
| seconds, on one of 20 ms | 179 | 177 | 180 |

Between members, the table's last row went from 0.66 to 0.84. The other 25 lossy or jittery cases that were run again are at 0.82 to 1.29, but for 1 MB at 1% on the short path, still 0.48.

**Test.** `heavy_loss_on_a_short_path_costs_what_it_does_on_linux`. It asked for 3.0 s for each megabyte under one seed, which with the fix gives 2.98. Linux's own single transfers fall below that too.
It now asks for 3.2 to 4.2 s as the mean of that seed and nine more, which went from 2.83 to 3.38.

**Failed.** Not taking duplicates as proof that a link reorders changed the last row's time by under 1%, and was dropped.
Linux's compression of selective acknowledgements, which the stack lacks, changed it by 3% either way, and was dropped too.

**A second opinion on the replaced test,** by a model that did not write it: it is stricter. It has ten seeds and bounds on both sides, and its lower bound rose from 3.0 to 3.2 s.
The old one held a single seed against a mean, which Linux's own single transfers miss.
