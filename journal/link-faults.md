# Link faults, beside netem

*What this says of streams is replaced by [tcp-segments.md](tcp-segments.md).*

**Problem.** Jitter, duplicates and a bandwidth must do what they do on Linux, and a seed must lose the same packets wherever the
members run. With one generator for each host, what befell a packet depended on which other members shared that host.

**Choice.** Each changed link has a generator of its own, seeded from the run's seed and its two ends, and the sender's host draws a
packet's whole fate. Loss and duplication are drawn as netem draws them, so a packet that gets both arrives once.

**The check.** `crates/cli/tests/members/link.py` sends 100 datagrams of 1,000 bytes at once, and then a stream of 2 MB. It ran on
Debian's Linux 6.1 under QEMU, over a veth pair with netem on one end, and in guests. One run of each:

| link | datagrams, Linux | datagrams, guests | stream, Linux | stream, guests |
|---|---|---|---|---|
| 1 Mbit/s, 20 ms | 28 to 830 ms | 28 to 820 ms | 16.7 s | 18.6 s |
| 100 Mbit/s, 20 ms | 20 to 27 ms | 20 to 28 ms | 0.24 s | 0.18 s |
| 100 kbit/s | 81 to 8,111 ms | 80 to 8,000 ms | 167 s | 202 s |
| 20 ms, and 50 ms of jitter | 21 to 70 ms, reordered | 20 to 70 ms, reordered | 22 s | 0.14 s |
| half duplicated, half lost | 91, of 78 distinct | 102, of 77 distinct | 30 s | 0.22 s |

Datagrams agree. We had feared that segments of 64 KB, which take longer to send than TCP's first timeout, would fill a slow link with
repeats. They cost 11 to 21%, so they stayed. Under jitter and loss a stream is over a hundred times faster than on Linux, since guests
have no congestion window and need only 31 segments. So these faults reorder and delay messages as Linux would, but cannot show a fault
that needs a bulk transfer to collapse. Adding a `bandwidth` is the way to get that.
