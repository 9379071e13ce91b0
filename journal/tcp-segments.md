# TCP in segments, at the price of batches

## The problem

Guests' TCP had segments of 64 KB, no congestion window and buffers of their final size. Beside Linux, lossy transfers were 20 to 65 times too
fast, a leader never blocked on a dead follower, and no reply was ever split. So the bugs that users look for passed. A slow link went silent for 4 s,
which failed programs that were right. But most episodes send small messages on healthy links, and must not pay for any of this.

## The judge

`benches/transfers.py` boots Debian's Linux 6.1 under QEMU for each case, with netem on both ends of a veth pair. With `-icount shift=0,sleep=off` an
instruction takes a nanosecond and idle time is skipped, so a loaded host does not show and a download of four hours takes a minute or two. Two details
matter. Without `gso_max_segs 1`, netem loses 64 KB at a time. And its `limit` counts packets that are only being delayed.

Nine runs of 1 MB at 1% loss were too few: whether slow start gets through decides the time, which spans 0.16 to 1.8 s at a 20 ms round trip. Two such
cases read 2.4 and 2.6 times Linux's, and 0.8 and 1.2 with 41 runs.

## Choices

**Batches.** The sender counts in segments and sends what may go at one instant as one packet, with the segment size in the unused checksum. The switch cuts it
only on a link that treats frames apart. One packet for each segment was not built: it would be 45 times the packets for bulk data.

**Linux's own delayed ACK.** [An earlier trial](acknowledgements.md) held every ACK for 40 ms, and cost Sentinel a quarter more warps. We expected the same again, and had
a hint bit in reserve by which a sender would say that it does not mind. It was not needed. Linux delays only on a connection that it has seen reply at once, stops after
one miss, and acknowledges when a short message has been read. So the timer is armed often and hardly ever fires.

**One rule for ACKs that wake nobody.** They rested on four conditions, argued from TCP's states, and on a flag in four message types. Now *quiet* is a function of a packet's
bytes and its arrival, which agent and guest both call. A connection that awaits nothing takes such an ACK by a path of its own, which cannot send and cannot bring a timer
forward. That replaces two arguments by construction, and lets ACKs on delayed links be quiet too. The price: a quiet ACK for a connection that is gone gets no reset.
No connection times out within 100 ms of sending, so only a reboot in that time can show it, and real machines boot more slowly.

## What was wrong at first

Our first version agreed with Linux on most cases. Reading Linux's source for the rest gave four rules that the RFCs leave out or leave open:

| case, against Linux's time | the missing rule | before | after |
|---|---|---|---|
| 1 MB at 64 kbit/s and 1% loss | SACKs of older data restart the timeout, and a timeout leaves recent segments in flight | 1.12 | 0.99 |
| 100 MB at 64 kbit/s | the same | the connection died | 0.99 |
| 100 MB at 10 Mbit/s, 0.5 ms and 10% loss | data beyond a hole does not hasten later ACKs, and only one tail probe is out at a time | 0.44 | 0.54 |

Heavy loss on a short path is still up to twice as kind as Linux, and we did not find out why. 82 of 83 cases are within a factor of two, and
[the latest run](measured-against-linux.md#transfers) has them. ([Most of that gap](bugs/heavy-loss-is-kinder-than-on-linux.md) is closed since.)

## What it costs

Old and new ran at the same time on one core of a busy 32-vCPU VM, three times. Apart, their times differed twofold from run to run. The figure is the guests' CPU time.

| episode | before, s | after, s | packets before | after |
|---|---|---|---|---|
| Sentinel | 4.37, 5.41, 4.28 | 4.49, 5.51, 4.32 | 58,000 | 57,600 |
| etcd | 17.2, 16.8, 16.1 | 17.4, 17.1, 16.4 | 304,700 | 300,500 |
| Kubernetes eviction | 10.2, 10.3, 10.3 | 10.2, 10.4, 10.2 | 31,300 | 24,900 |

With free computing and one seed, Sentinel went from 35,328 warps to 35,432, and etcd from 137,872 to 137,927.

## Windows and buffers

TCP follows Linux 6.1. It starts with ten segments of 1,448 bytes, and grows its window by cubic or reno. It finds losses by selective acknowledgements and
tail probes, and takes back a cut that was needless. A send buffer starts at 46 kB and grows with the window to 4 MiB, and a write may pass it to fill a batch of up to 64 KiB. A receive buffer starts at 128 KiB and grows
with the pace of reading to 6 MiB, of which half is offered. An acknowledgement waits up to 40 ms for a reply to carry it, so a request in two writes stalls
without `TCP_NODELAY`.
