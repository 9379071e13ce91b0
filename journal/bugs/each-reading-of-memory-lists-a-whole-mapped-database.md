# Each reading of memory listed a whole mapped database

- **Found by:** A tester of other models' fixes to guests, which was a model.
- **How it showed:** A server with 300 MiB mapped read its figures each second. 50 idle minutes took 23.2 s, against 0.37 s with no readings.
- **Cause:** [The pages of files](pages-read-from-a-file-are-in-no-peak.md) were all listed anew after any page fault, even one on the heap.
- **Fix:** A list of 32 MiB or more is kept while the host's own count of backed pages has strayed from it by at most 1/256, and the faults since could add at most 1/16, at 64 KiB each.
  A fork of the cluster still lists exactly. The run now takes 0.46 s, against 0.33 s. Each figure is one run of a debug build on a crowded machine.

| option | why not |
|---|---|
| go by faults alone | A tight bound lists every few faults, and a host with large folios maps more than 64 KiB for one. |
| go by the host's count alone | It lags, and a loss of other pages can hide a gain. |

These were argued, and not built.

- **Test:** `reproducers/mended/mapped-files-are-listed-again-and-again.sh` counts the bytes that the run reads: 263 MiB before, and 15 after.
  Its first form took the count from the parent at the end, which has none of the sandboxes' reads.
- **Cost:** Such a process's shown size and peak can be low by 0.4% of its files' pages, plus the lag of the host's count, or by about 6% where a loss hides a gain. These figures decide no kill.
