# A member that passes its memory and exits passes

- **Found by:** A model that read the open bugs for their common causes.
- **How it showed:** A program took 8 MiB in a member of 4 MiB and exited with 0. Of 20 episodes, 16 passed.
- **Cause:** The agent measured a member only between turns, and after at least 10 ms of its running.
- **Fix:** By [one rule for memory](../charging-memory.md), the kernel judges the member's cap before each call.
- **Test:** `memory_kills::a_program_past_its_members_memory_is_killed_whatever_it_does_next`.
