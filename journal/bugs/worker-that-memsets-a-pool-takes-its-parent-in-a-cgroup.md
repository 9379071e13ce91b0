# In a cgroup, a worker's `memset` of a pool gets its parent killed too

- **Found by:** The second tester of [the fix for overshoot](late-kill-for-memory-takes-a-second-process.md), a model. It is older than that fix.
- **How it showed:** Under a `memory.max` of 128 MiB, a worker set 140 MiB of a pool and was killed, and so was its parent, in 10 runs of 10. With free computing, or with a `read`, the parent lives.
  With an idle first worker as the victim, the parent lived only while [too much was excused](overshoot-excuses-a-survivors-own-growth.md).
- **Cause:** By reading: the worker is killed in mid-burst, and its overshoot is measured then. To settle that burst runs the repeated instruction to its end, and what it adds is not excused.
- **Fix:** By [one rule for memory](../charging-memory.md), a shared page is charged before it is given, so the writer stops at the limit.
- **Test:** `memory_kills::a_groups_victims_are_those_of_a_model_that_charges_page_by_page` and `so_are_a_members`, whose programs Linux judges too.
