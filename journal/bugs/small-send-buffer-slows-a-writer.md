# A writer with a small `SO_SNDBUF` was up to 20 times slower than on Linux

- **Found by:** A model, as a lead.
- **How it showed:** Only between members. These are the milliseconds for 1 MiB at a round trip of 20 ms, with `SO_SNDBUF` set to 4,096. Linux is 6.1, under QEMU with netem.

  | bytes in a write | Linux | before | after |
  |---|---|---|---|
  | 1,000 | 205 | 2,444 | 204 |
  | 1,000, with `TCP_NODELAY` | 5,273 | 2,404 | 2,444 |
  | 8,192 | 2,566 | 2,563 | 2,563 |
  | 65,536 | 381 | 2,423 | 380 |
  | 1,048,576 | 160 | 2,423 | 360 |

- **Cause:** Linux looks at the limit only as it begins a packet, and a packet is a batch of segments: up to 64 KiB, or half of the peer's largest window. A guest [filled only a segment](cork-stalls-a-writer-with-a-small-buffer.md).
- **Fix:** A write may fill the last unsent batch.
- **Test:** `a_small_send_buffer_still_takes_a_whole_batch` in the netstack's `congestion.rs`.
- **Cost:** As on Linux, a write may pass the buffer by up to 64 KiB to fill a batch. That is no bound on the queue: small writes under Nagle's rule keep an unsent tail, and so keep filling it, while what is in flight grows
  up to the windows and the member's limit for all of TCP. With `SO_SNDBUF` at 65,536 and writes of 10,000 bytes, `SIOCOUTQ` passed the buffer by 1.8 MB at a latency of 10 ms.
  Linux 7.3 passed it by 374 kB on loopback with an MTU of 1,500, and was not measured with a latency.
- **A wrong guess:** That it was a delayed acknowledgement over loopback. There a segment is as large as a batch, and guests stalled about as often as Linux or less.
