# A cgroup blamed whoever called next for the pages that a call took

- **Found by:** A run of CI, in `cgroup_memory.c`. It was in no release.
- **How it showed:** A process took 16 MiB in one `mmap` beside a neighbour's pool of 24, under a `memory.max` of 32. Only the neighbour was killed, where Linux kills both.
  That program failed 74 of 200 crowded runs. It had been changed to overshoot in one call (495c5673), and not run on crowded cores afterwards.
- **Cause:** [Overshoot is excused](overshoot-excuses-a-survivors-own-growth.md) if the victim is the process at whose entry to the kernel the limit is found broken. But a call takes its pages after its entry,
  and its caller then pays for them while others run. So the neighbour's next call found the limit broken, and the neighbour's pool was excused. In the reverse case a bystander was killed.
- **Fix:** The limit is also judged at the end of each call, before another thread can run. The program then passed 150 of 150 crowded runs.
  What a program takes by itself could still be met first by another thread, which [is mended apart](memset-beside-a-waking-pool-outlives-memory-max.md).
- **Test:** `whoever_makes_the_next_call` in `cgroup_memory.c`, which Linux judges. Each of its two cases failed 100 runs of 100 without the fix, and none with it.
- **Cost:** A second look at the limit in each call of a thread that has one. Its time was not measured.
