# A `write` to a tmpfs past `memory.max` kills the writer's parent too

- **Found by:** A tester of the last changes to cgroups, a model.
- **How it shows:** A false failure. Under a `memory.max` of 32M, a worker fills a shared pool of 20 MiB and writes it to `/dev/shm`. It is killed, and so is its parent, which only waits. Linux ends the write at the limit, so the parent should live; that was not run on Linux. 9b1f49ad kills both.
- **Cause:** The whole write is made before it is judged, and the file stays. Before db983d0f the excess was taken off the victim's pool, if it had one. Now `kill_down_to_max` excuses only what anonymous shared memory has gained, and a file's growth is not that. With no pool, every build kills both.
- **Fix:** By [one rule for memory](../charging-memory.md), a write asks for room first, and a writer that is killed leaves only what fitted.
- **Test:** `memory_kills::a_groups_victims_are_those_of_a_model_that_charges_page_by_page` and `so_are_a_members`, whose programs Linux judges too.
