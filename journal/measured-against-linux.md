# Guests' TCP and calls, measured against Linux

The manual gives the limits. These are the runs behind them.

## Transfers

`benches/transfers.py` gave these median seconds to connect and download, on Linux 6.1 / between members, with the conditions in both directions.
The members' figures are from after [cubic's step was mended](bugs/heavy-loss-is-kinder-than-on-linux.md), on a crowded machine. A later fix, in the same entry, brought the 250 s to 320.

| bandwidth | round trip | loss | 10 kB | 1 MB | 100 MB |
|---|---|---|---|---|---|
| no limit | 0.5 ms | 0% | 0.00116 / 0.00118 | 0.0043 / 0.00649 | 0.0977 / 0.0662 |
| no limit | 0.5 ms | 1% | 0.00133 / 0.00115 | 0.0324 / 0.0157 | 4.49 / 3.89 |
| no limit | 0.5 ms | 10% | 0.00193 / 0.0017 | 2.19 / 1.96 | 380 / 250 |
| no limit | 20 ms | 0% | 0.0402 / 0.0403 | 0.16 / 0.16 | 0.815 / 0.811 |
| no limit | 20 ms | 1% | 0.0403 / 0.0401 | 0.642 / 0.601 | 133 / 136 |
| no limit | 20 ms | 10% | 0.0604 / 0.0602 | 8.69 / 8.16 | 893 / 859 |
| no limit | 200 ms | 0% | 0.4 / 0.4 | 1.6 / 1.6 | 8.02 / 8.01 |
| no limit | 200 ms | 1% | 0.4 / 0.4 | 3.4 / 3.84 | 1,030 / 1,090 |
| no limit | 200 ms | 10% | 0.6 / 0.6 | 50.2 / 49.6 | 5,640 / 5,390 |
| 10 Mbit/s | 0.5 ms | 0% | 0.00975 / 0.00968 | 0.838 / 0.83 | 83.7 / 82.9 |
| 10 Mbit/s | 0.5 ms | 1% | 0.00982 / 0.00959 | 0.838 / 0.83 | 83.9 / 83 |
| 10 Mbit/s | 0.5 ms | 10% | 0.00988 / 0.0102 | 5.16 / 5.18 | 572 / 572 |
| 10 Mbit/s | 20 ms | 0% | 0.0488 / 0.0486 | 0.886 / 0.878 | 83.7 / 82.9 |
| 10 Mbit/s | 20 ms | 1% | 0.0488 / 0.0486 | 1.01 / 1.1 | 152 / 152 |
| 10 Mbit/s | 20 ms | 10% | 0.0678 / 0.0687 | 8.3 / 8.2 | 959 / 960 |
| 10 Mbit/s | 200 ms | 0% | 0.409 / 0.409 | 1.87 / 1.92 | 84.7 / 84 |
| 10 Mbit/s | 200 ms | 1% | 0.409 / 0.409 | 5.08 / 4.57 | 1,120 / 1,130 |
| 10 Mbit/s | 200 ms | 10% | 0.608 / 0.609 | 52.6 / 50.1 | 5,590 / 5,470 |
| 64 kbit/s | 0.5 ms | 0% | 1.35 / 1.33 | 131 / 130 | 13,100 / 13,000 |
| 64 kbit/s | 0.5 ms | 1% | 1.35 / 1.33 | 131 / 130 | 13,100 / 13,000 |
| 64 kbit/s | 0.5 ms | 10% | 1.36 / 1.33 | 134 / 135 | 13,700 / 13,600 |
| 64 kbit/s | 20 ms | 0% | 1.39 / 1.36 | 131 / 130 | 13,100 / 13,000 |
| 64 kbit/s | 20 ms | 1% | 1.39 / 1.36 | 131 / 130 | 13,100 / 13,000 |
| 64 kbit/s | 20 ms | 10% | 1.4 / 1.38 | 136 / 136 | 13,700 / 13,700 |
| 64 kbit/s | 200 ms | 0% | 1.75 / 1.73 | 131 / 130 | 13,100 / 13,000 |
| 64 kbit/s | 200 ms | 1% | 1.75 / 1.73 | 131 / 130 | 13,100 / 13,000 |
| 64 kbit/s | 200 ms | 10% | 1.77 / 1.73 | 141 / 140 | 14,100 / 14,100 |

With 2 ms and 50 ms of jitter on a 20 ms round trip, 1 MB takes 0.175 / 0.174 and 0.958 / 0.736 s.

## TCP under faults

These times are in seconds, from one program that runs both in a cluster and on Linux 7.3, where nftables drops the
packets in a network namespace. Linux's timers are coarse and fire a little late, and that machine was under load.

| case | outcome | Linux | guest |
|---|---|---|---|
| `connect` to a silent peer | `ETIMEDOUT` | 134.0 | 131.0 |
| with `TCP_SYNCNT` 2 | `ETIMEDOUT` | 7.12 | 7.00 |
| with a user timeout of 2.5 s | `ETIMEDOUT` | 2.53 | 2.50 |
| with the link back after 5.5 s | connects | 7.12 | 7.00 |
| data to a silent peer | `ETIMEDOUT` | 938.9 | 928.9 |
| with a user timeout of 2 s | `ETIMEDOUT` | 2.42 | 2.41 |
| with the link back after 2 s | arrives | 3.35 | 3.27 |
| with the link back after 60 s | arrives | 107.4 | 104.5 |
| a FIN, with the link back after 2 s | arrives | 3.36 | 3.28 |
| keep-alive after 2 s, 3 probes 1 s apart | `ETIMEDOUT` | 5.08 | 5.00 |
| with a user timeout of 6.5 s | `ETIMEDOUT` | 7.12 | 7.00 |
| after a reset was lost | `ECONNRESET` | 3.04 | 3.00 |
| a zero window for 1,000 s | arrives | 1000.0 | 1000.0 |
| with a user timeout of 3 s | `ETIMEDOUT` | 3.31 | 3.21 |
| with the peer then silent | `ETIMEDOUT` | 1067.9 | 1049.1 |
| with its window update lost | arrives | 6.78 | 6.38 |
| a backlog that is full for 2.5 s | connects | 3.06 | 3.00 |
| `close` with a linger of 2 s and a silent peer | returns | 2.03 | 2.00 |

## The Linux Test Project

These programs passed on Linux 7.3 and not in a guest, at 4fad41c:

| programs | reason |
|---|---|
| `cachestat02`, `fcntl40`, `file_attr04`, `ioctl10`, `ioctl_pidfd02` to `06`, `listmount04`, `mseal01`, `mseal02`, `name_to_handle_at03`, `splice08`, `splice09` | They need a later Linux than 6.1. |
| `mremap07`, `memfd_create04` | There is no `userfaultfd`, and there are no huge pages. |
| `prctl10` | `rdtsc` cannot be made to fault. |
| `times03` | All CPU time counts as user time. |

## The methods for TCP

`benches/transfers.py` times downloads over slow, long and lossy links in a quarter of an hour, between members and on Linux 6.1. That runs under QEMU with netem, on a
clock that counts instructions. [Most times](measured-against-linux.md#transfers) are within 15% of Linux's. A round trip of 0.5 ms with no bandwidth limit differs most:
1 MB at 1% of loss is the one case past a factor of two, and there about half of Linux's time is the emulated CPU's work on single segments.

One program times connects, keep-alives, user timeouts, zero windows and lingering closes under faults, both in a cluster and on Linux, where nftables drops the
packets in a network namespace.
