# Frequent calls of `adjtimex` undid a small correction

- **Found by:** [A model that tested the speed changes](../breaking-the-speed-changes.md).
- **Cause:** Each call began the date anew at a whole nanosecond, so 1,000 calls a second lost 0.5 ppm.
- **Fix:** The discipline carries the fraction. The date's stored form is unchanged.
- **Test:** `time_drift.c`, which Linux judges.
- **Left:** Monotonic clocks do not follow the steering, by design, and leap seconds are refused.
