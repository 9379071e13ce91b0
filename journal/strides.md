# Long bursts side by side

**Problem.** A member's promise moves only when it pays, and one that makes no call paid at the host's tick, every 4 ms. Others were seldom due within
250 µs of it, so *fanout* with no calls gained little or nothing from eight cores ([lanes.md](lanes.md)).

**Options.**

- **Running ahead by up to 12 ms, with all long charges on a 2 ms grid,** as an earlier trial did. It adds to how far a preempted thread is ahead of its
  clock, and rounding a burst's last charge shows in readings. Not built.
- **A timer that only raises the promise,** from a signal handler. The kernel would have to prove that nothing in the member can send before then: an
  acknowledgement that is owed, a kill by a control group, a signal. A slip would be a late packet. Not built.
- **Strides of 250 µs** (42b60ed): while there are lanes, a leg is paid by the fine timer and not by the tick. That needs no new rule, since the
  scheduler serves all that is due as before, and a replay follows the same entries. But a ring of the timer costs about 20 µs in a VM.
- **Strides that end at multiples of 1 ms** (82efb50). Members pay just up to the next multiple and carry the rest, so all are due at one
  instant and the lookahead no longer limits a stride's length. Only charges in mid-burst are rounded, and the burst's end pays the rest, so no
  reading shows the grid. We chose this.

Seconds on an idle 32-vCPU EPYC VM, every run. The third column's runs waited for their VM's host. Two sittings are given apart, since the VM drifts.

| fanout with no calls | | | |
|---|---|---|---|
| one core | 8.49 | 8.04 | 8.83 |
| eight, ticks | 6.27 | 5.52 | 13.51 |
| eight, strides of 125 µs | 4.62 | 4.37 | 5.31 |
| 250 µs | 4.33 | 4.19 | 4.50 |
| 500 µs | 4.91 | 5.21 | 5.40 |
| *second sitting:* one core | 7.05 | 6.89 | 7.75 |
| eight, ticks | 7.80 | 5.40 | 7.57 |
| **eight, on a grid of 1 ms** | **3.77** | **3.26** | **3.62** |
| the same, waiting awake for 1.5 ms and not 0.5 | 3.70 | 3.73 | 4.14 |
| a grid of 0.5 ms, waiting 1.5 | 4.01 | 3.46 | 3.75 |
| a grid of 2 ms, waiting 2.5 | 4.00 | 3.58 | 3.48 |

We had guessed that a member should wait awake through another's whole stride. It gained nothing, so the wait stays at 500 µs.
Spread clusters keep their own grid and have no strides, so their members still do not compute while they wait for another host.

**The rest of the second sitting.** Only the first row has the 500 µs wait.

| | | | |
|---|---|---|---|
| fanout, one core → eight | 6.91 → 2.46 | 6.95 → 2.38 | 7.88 → 3.10 |
| a kubeadm cluster's first 52 s, one core → eight | 61.9 → 56.4 | 51.6 → 47.0 | 54.1 → 52.0 |
| 12 fanouts of both kinds on eight cores, lanes off → on | 14.5 → 16.2 | 15.5 → 14.4 | 22.7 → 24.3 |
| their median pause p99, µs | 39 → 61 | 71 → 48 | 74 → 51 |
| their worst, µs | 61 → 1,940 | 1,417 → 143 | 1,675 → 2,354 |
| four fanouts beside two profiles, lanes off → on | 15.4 → 14.7 | 15.1 → 15.0 | 19.1 → 16.7 |
| the profiles' worst pause p99, µs | 29 → 31 | 29 → 29 | 49 → 37 |

**Why kubeadm gains so little.** We expected its five machines to compute together. Of 46 s of work in its first 151 s, 31 s is the time in which any
member is busy, so cores could save a third at most. Nearly 10 of those 15 s are in the first 4 s, while images are imported; after that the control
planes join one at a time. In those 4 s, a profile shows stretches of about 3 ms in which one member settles a burst for another of its threads and
all others wait. That thread could send, so no promise can pass it.

| its first 4 s | | | |
|---|---|---|---|
| one core | 17.8 | 16.0 | 16.5 |
| eight, with 250 µs strides and the balance capped at 10 ms | 13.2 | 13.1 | 16.4 |
| the same, never giving cores back | 12.9 | 12.2 | 12.4 |
| never giving them back, and no strides | 11.7 | 11.6 | 11.8 |
| *second sitting:* no strides, and a cap of 10 ms | 13.1 | 11.9 | 13.2 |
| a grid of 1 ms, and the balance capped at 100 ms | 11.8 | 11.6 | 11.7 |

Such stretches emptied a balance of 10 ms, so lanes were off for about half of the time. The cap is now 100 ms. And strides for every burst that followed one
of 500 µs lost time here, so a burst now begins with one only soon after a leg of 4 ms.

**Why work reads longer side by side.** It is slower. Fanout's members were charged 34, 27 and 37% more on eight cores than on one, and kubeadm's from 1% less
to 5% more. We suspected the window's lock and the waiting. But the charge was 1.10 to 1.15 times the time that a profiler found in the program's own code, on
one core and on five alike. And seven plain Linux processes that hash and meet every millisecond, on that VM, took 38, 66, 25, −12, 57 and 70% more CPU time
than one alone. A lone one on another VM took either 0.26 s or about 0.4. We infer that these vCPUs are hardware threads that share cores, which the VM does not show.
