# Charging what Linux would have taken

**Problem.** Work should read within 25% of its CPU time on Linux. Plain computing, page faults, `fork` and `exec` did (0.8 to 1.15), alone
and beside busy members. Work made of calls did not, since a call here is a function call, with no change of privilege, locks or journal.

| a loop of | measured time alone | with surcharges (d82a523) |
|---|---|---|
| `getppid` | 0.52 | 0.75 |
| `stat` | 0.25 | 0.84 |
| 100 bytes through a pipe | 0.29 | 0.80 |
| a UDP message | 0.17 | 0.98 |
| a round trip between threads | 0.15 | 0.84 |
| starting a thread | 0.38 | 0.85 |
| creating and removing a file | 0.06 | 0.63 |
| reading and writing a file | 1.9 | 1.9 |

Each is the guest's reading over Linux's CPU time, on an EPYC VM at a load of 50 to 100. `benches/call_costs.py` gives the last column.

**Larger fixed costs** were the obvious fix, and were not built. Time that passes pays debt off, so a reading is the larger of the fixed costs and
the measured time, never their sum: a program that is half calls would still read short. They would also change every run with free computing.

**Chosen: add the difference to the debt**, as if it had been measured. It sums with the program's own work, a member that mostly waits still
pays nothing, and a replay needs nothing new. The figures are about 0.8 of the difference that was seen, because a loaded core was 1.5 times
slower than an idle one. They are one machine's, with ext4. Pipes' bytes and `getdents64` were added later, after `head | wc` read 0.3 and `find` 0.55.

**Bursts of 5 ms between sleeps read 0.3 to 0.7.** The first guess was that the gaps between samples grew too long, since time booked at an idle
spell was left out of their estimate. That was so, but fixing it left 0.54. A tick that met a burst booked the debt and cleared its own flag, so
the burst's end was a free step, and the next sleep paid the debt off. Now the step after a tick is always sampled.

**Left as it is.** Bursts of under 2 ms between longer waits are never charged. A lower threshold would put the host's noise on timers' readings.
