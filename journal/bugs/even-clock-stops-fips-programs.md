# Go in FIPS mode panicked, since the clock's steps never varied

- **Found by:** A tester of other models' fixes, which was a model.
- **How it showed:** A Go 1.26 program with `GODEBUG=fips140=on` died at its first random number: `failed to obtain initial entropy`. So it did at 4f9a60a0. It had been run to try its check of its own code, which passed.
- **Cause:** Certified libraries take entropy from the time between readings, and SP 800-90B makes them refuse 41 equal steps in a row, or 410 in 512. Here every step was 20 ns, but for a charge each 50 µs.
- **Fix:** A reading costs 20 to 27 ns, by a hash of the clock itself. So the vDSO and the kernel agree with no more state, nothing is recorded, and free computing still has one digest.

| option | why not |
|---|---|
| charge at every reading | It would record each one, and does nothing for free computing. |
| show the time less a few nanoseconds | Under a throttle that speeds up, the clock could go back. |
| draw from the seed | It needs a generator in the vDSO. No secret comes of it in any case. |

These were argued, and not built.

- **Test:** `time_jitter.c`, which Linux judges. The Go program passes and replays, charged and free. Other such libraries were not run.
- **Cost:** Five instructions in each reading, and 3.5 ns of cluster time on average.
- **By a system call:** `clock_gettime` still had equal steps there. It now costs a reading as well as a call, 20 to 27 ns more, and the same test has it.
