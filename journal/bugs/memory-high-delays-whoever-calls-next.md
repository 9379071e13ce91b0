# `memory.high` delays whoever calls next

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A process that beats beside a hog stood still for 400 s (Linux: 0.03 s) while the hog ran on. A hog's handler for `TERM` ran after 398 s (Linux: 0.5 s).
- **Cause:** The group's growth since the last look goes to the thread that next enters the kernel, as one delay that no handler interrupts.
- **Fix:** By [one rule for memory](../charging-memory.md), all growth has a known taker, who owes the delay. It is paid in pieces of 2 s, and put off while a handler runs.
- **Test:** `cgroup_growth.c`, which Linux judges.
