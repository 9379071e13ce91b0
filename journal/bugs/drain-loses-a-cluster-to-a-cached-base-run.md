# A drain lost a client's cluster, though the other host's memory held only a cache

- **Found by:** A tester of the farm's plans, a model.
- **How it showed:** Six of 13 moves at a batch's end were refused at their last step, by hosts that ran nothing. The same refusal, repeated until a drain's deadline, failed a cluster of 115 MiB from `start`. The other host had 400 MiB, and an idle base run of 180.
- **Cause:** An agent reports its idle base runs' memory as available, and evicts them for a fork or when memory runs low. A restore did neither. It checked what was free, and refused. The code of 0ff946fc is the same there.
- **Fix:** A restore that is refused for memory evicts the idle base runs, so the move's next try fits. Trying again in place was not built, since a restore has by then written some of its files. So `start` of a saved cluster can still be refused once.
- **Test:** `farm_memory.rs`.
