# A rare job between two readings read as no time

**Found by** a model, in a review of the design. A job of 1.4 ms after 300 naps read 0 µs in 27 of 60 runs.

- **Cause:** Only some steps read the host's clock, chosen by what the process had done lately.
- **The same kind:** Work before a sleep was paid for by that sleep. On several hosts a busy member could owe 2 ms, and a long charge was rounded to a grid, so that it paid for the next job in advance.
  A job of 300 µs after one of 5 ms read 20 ns there.
- **Fix:** [Every step is checked](../every-step-is-timed.md), and the sampler is gone. Only the charges inside a long burst go by the grid, and never ahead of the work.
- **Tests:** `short_work::every_rare_job`, `every_rare_job_takes_time_on_several_cpus_and_in_a_replay` and `every_job_of_a_busy_member_takes_time_on_several_hosts`. Each one's program fails on 4f9a60a0.
- **Cost:** etcd and Sentinel run at 0.65 to 0.74 of their speed, and Kubernetes at 0.95.
