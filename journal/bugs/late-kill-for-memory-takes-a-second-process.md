# A late kill for memory took a second process

- **Found by:** A run of CI on crowded cores, in `memory::every_kind_of_memory_counts_against_the_process_that_took_it`.
- **How it showed:** The worker was killed at 70 MiB of 64, and then its parent. That program failed 4 of 300 crowded runs on 8801d050, and 5 of 300 on 60a90408. It was rare only because the parent ends at once.
- **Cause:** The worker had filled pools that its parent also maps, so the member was still over its cap. Linux would have stopped the worker at the cap. A cgroup's `memory.max` had the same fault, every time.
- **Fix:** After a kill, what is still too much does not count, and 1 MiB more, as far as the victim's shared memory has pages that no living process uses. [Only late growth is excused](overshoot-excuses-a-survivors-own-growth.md). A worker that is started again and fills the same pool is killed again.
  The agent's bound on the host is as it was: at most 96 MiB and half of `memory` are excused, which is half of what it allows for overshoot. Past that a second process still goes.
  A limit that is lowered excuses nothing, since Linux would have those pages too. A dying process no longer counts against its member, as it never did against its group.
- **Test:** `memory::what_a_victim_wrote_to_shared_memory_past_the_cap_kills_no_bystander`, which overshoots in one call, and a case in `cgroup_memory.c`, which Linux judges. Both fail without the fix.
  With eight at once on two cores, the first program failed 2 of 500 runs before, and none of 1,000 after, nor of 600 once the excuse had been narrowed.
- **Cost:** While a pool has an overshoot, each count lists its pages in each process that maps it. That was not measured.
- **Rejected, on paper:** No second kill until the member grows again. A new worker would then use the whole pool without growing it, and pass where Linux kills it.
- **Since:** Nothing is excused any more. Shared memory is [charged before it is given](../charging-memory.md).
