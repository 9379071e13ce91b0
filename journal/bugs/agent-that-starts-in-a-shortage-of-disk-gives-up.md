# An agent that first starts in a shortage of disk gives good episodes up

- **Found by:** The model that wrote [the rule for full disks](../full-disks.md). Another model showed it.
- **How it shows:** Another program holds 160 MiB of a disk of 200 as the agent first starts. An episode that prints 50 MiB is `cluster-failed`. If the disk is filled after the start, it waits and passes.
- **Cause:** A full disk is the episode's doing if it had nine tenths of the most room that the agent has ever seen.
- **Why it stays:** To that agent the disk is just like one that holds other things for good, where what cannot fit must fail in seconds. No fix was built. No verdict is wrong, and the exit code is 3.
- **Test:** `reproducers/open/agent-that-starts-in-a-shortage-of-disk-gives-up.sh`, which is expected to fail.
