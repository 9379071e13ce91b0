# A lowered `memory.high` stalled a process that took no memory

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A server of 100 MiB only slept and read the clock. Its `memory.high` was set to 80M for two seconds and lifted again, and it stood still for over 100 s. On Linux 6.1 in QEMU its longest beat was 0.02 s. A hog whose limit was lifted after 5 s went on after 400 s (Linux: 5.7 s).
- **Cause:** What a group held above a new limit counted as growth. And a delay was one sleep, which never looked at the limit again.
- **Fix:** The excess is measured when a limit is set. A delay looks at the limit every two seconds, and ends if that has been raised. The delay can still fall on a neighbour of the process that grew.
- **Test:** The first two cases of `passing_limits.c`. Each fails without the fix.
- **Cost:** A measurement at each change of a limit, and a wake every two seconds of a delay.
