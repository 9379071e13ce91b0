# With free computing, loads from a small mapping are in no figure

- **Found by:** A model that read the manual's caveat as a wrong answer.
- **How it showed:** A process that had read 64 MiB through 32 mappings had a peak of 92 kB, and 66,520 on Linux.
- **Cause:** [Loads were trapped](free-computing-counts-no-page-read-from-a-file.md) only in a mapping of 4 MiB or more, to spare the faults.
- **Fix:** The limit is gone. That process now has 66,548 kB.
- **Cost:** Faults at each start of a program, in real time only. 1,000 starts of `true` took 2.61, 1.68 and 1.95 s, against 1.75, 1.91 and 1.41 s, in alternate runs of debug builds on a crowded machine. A seed gives another run than before.
- **Test:** Its script, in `reproducers/mended`, which fails without the fix.
