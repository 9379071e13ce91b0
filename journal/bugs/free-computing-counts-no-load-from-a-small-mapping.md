# With free computing, loads from a small mapping are in no figure

- **Found by:** A model that read the manual's caveat as a wrong answer.
- **How it showed:** A process that had read 64 MiB through 32 mappings had a peak of 92 kB, and 66,520 on Linux.
- **Cause:** [Loads were trapped](free-computing-counts-no-page-read-from-a-file.md) only in a mapping of 4 MiB or more, to spare the faults.
- **Fix:** The limit is gone. That process now has 66,548 kB.
- **Cost:** Faults at each start of a program, in real time only. 1,000 starts of `true` took 2.61, 1.68 and 1.95 s, against 1.75, 1.91 and 1.41 s, in alternate runs of debug builds on a crowded machine. A seed gives another run than before.
- **Worse cases,** from a tester that was a model, on a crowded machine: loops of a shell took 1.5 to 1.9 times as much real time. 300,000 rounds of `write(fd, "x", 1)` and `read` took 11.5 s against 0.5 s, since the kernel's own load of a constant leaves its page absent, and so faults each time. The fix also brought [a false `SIGBUS`](free-computing-reads-a-locked-page-from-the-disk.md) to small mappings. It stays, since a false pass is worse.
- **Test:** Its script, in `reproducers/mended`, which fails without the fix.
