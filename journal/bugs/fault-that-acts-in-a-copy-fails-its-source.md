# A fault that acts in a copy fails its source's test

- **Found by:** A tester of the clients, a model.
- **How it showed:** A test slows a disk and forks. The copy writes and flushes, and waits for the slow disk. The test fails with "did nothing, since the disk had no such request". So does one that calls `reboot` and waits for the boot in a copy. The way to try several things under one fault is thus lost. 9b1f49ad passes it.
- **Cause:** The source stays paused, so its own record has `first_missed_fault`. `Watch.untold` (`watch.py`) does not look at what its copies made of that fault.
- **Fix:** See [the rule](../excusing-a-cluster.md).
- **Test:** `python/tests/test_excuses.py`.
- **What was tried:** The records were read to see whether the client alone could excuse the source. It cannot. A copy has no `first_missed_fault` whether the fault has acted there or not, and a live record has no `unmet_needs`. A member's `idle_faults` do tell the two apart for a `disk` fault, but the source names only its first missed fault: with a `reboot` owed too, it named just the `disk`. To excuse that one would pass the other unseen. So the agent now lists every fault that a live cluster owes.
