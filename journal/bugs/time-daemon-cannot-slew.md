# A time daemon could not slew the date

- **Found by:** The author of the date's faults, a model, who left it.
- **How it showed:** chrony 4.3 exited at its start, since `adjtimex` gave `EPERM`.
- **Fix:** The tick, the frequency, `adjtime` and the phase-locked loop now multiply a fault's drift. chrony then slewed a step of 10 s away in 180 s, and had learnt a drift of 0.1% after 100 s. That run replayed. ntpd was not tried.
- **Test:** `time_drift.c`, which Linux judges.
- **Cost:** A timer each second while `adjtime` or the loop has something left. A member that adjusts nothing has none.
- **Left:** Linux's monotonic clock follows the steering, and a guest's may not. Linux also counts the loop's seconds by the steered clock, so it made 425 ms of an offset of 400, where a guest makes 400. The test uses 20 ms. Leap seconds are refused.
