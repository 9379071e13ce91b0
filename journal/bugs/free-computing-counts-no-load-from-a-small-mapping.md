# With free computing, loads from a small mapping are in no figure

- **Found by:** A model that read the manual's caveat as a wrong answer.
- **How it showed:** A process that had read 64 MiB through 32 mappings had a peak of 92 kB, and 66,520 on Linux.
- **Cause:** [Loads are trapped](free-computing-counts-no-page-read-from-a-file.md) only in a mapping of 4 MiB or more, to spare the faults.
- **Fix:** **Open.** A build that [trapped all code](free-computing-counts-no-page-of-code.md) passed the tests of replays, so the limit could probably go. That would change the run of every seed with free computing, and add faults to each start of a program. It was not tried for data.
- **Test:** Its script, in `reproducers/open`.
