# A fork's estimate left out the agent's own memory

**Found by** the tester of the limits, a model.

**How it showed.** 1,000 copies of a guest with 10,000 assertions were accepted with 1,280 MiB free, and took 1.9 GB in the agent.

**Cause.** Each copy clones the world and the recording, and only guests' memory was counted.

**Fix.** The estimate has the recording, assertions, events, notices, faults, packets and unfinished lines. It is a sum by fields, so a new large field must be added to `World::heap_bytes`.

**Test.** `farm_memory::a_fork_counts_what_the_agent_itself_keeps_for_each_copy`.

**Cost.** Such forks are refused. Sharing these between copies would let them fit, and was not tried.
