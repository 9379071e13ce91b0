# A `memset` beside a waking neighbour's pool outlived `memory.max`

- **Found by:** The tester of the last changes to cgroups, which was a model. It was in no release.
- **How it showed:** Under a `memory.max` of 32M, a child filled a shared pool of 24 MiB and then woke each millisecond. Its parent, which mapped the pool, took 16 MiB with `memset`. In about half of 30 rounds only the child was killed.
- **Cause:** The neighbour's look found the limit broken before the one that grew was judged. It was the victim, so its pool was [excused](overshoot-excuses-a-survivors-own-growth.md) as if it had overshot itself.
- **Fix:** As for a member, no more is excused than the group's shared memory has gained since a look last found it within the limit. None of 30 rounds then survived.
  By reading, a survivor's own burst of writes to *shared* memory can still be excused if a larger neighbour looks first.
- **Not chosen:** Judging the limit wherever a burst ends. A leg that is settled out of turn ends at another point in a replay, so no kill can be put there.
  Withholding the excuse while any other thread is in mid-burst would kill a parent that merely polls for its worker, by chance.
- **Test:** The second case of `containers::a_groups_limits_on_memory_meet_all_growth`. Without the fix it depends on who looks first, and failed 3 runs of 6. With it, 100 crowded runs passed, and 450 of `cgroup_memory.c`.
- **Cost:** Each look that measures asks for the size of each shared memory a second time. Its time was not measured.
- **Since:** Nothing is excused any more. Shared memory is [charged before it is given](../charging-memory.md).
