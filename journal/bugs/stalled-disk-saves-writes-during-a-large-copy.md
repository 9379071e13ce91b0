# A stalled disk wrote back during a large copy

- **Found by:** A tester, which was a model.
- **How it showed:** Under `stall`, `cp` of a large file ended at once, and writes to other files outlasted `lose_unsynced`.
- **Cause:** Only a write from a program's own buffer waited for room, and the code that makes room did not look at the stall.
- **Fix:** A copy writes as its program would. [A stalled disk makes nothing safe](../disk-ways.md#a-stall), and what needs it waits.
- **Test:** `disk_ways::stall`.
