# A profile puts all of a loop's time on its clock readings

**Found by** the tester of the core, a model, as a lead: Go's `TestTimeVDSO` fails only in a guest. It is open.

- **It shows** as 499 of 499 samples in the vDSO's caller. The test wants one in the code around it, and Linux gave 7.
- **Cause:** A timer's signal is delivered at the step at which it falls due. Only a long burst is left at a place between steps.
- **Tried, and left:** A thread that a lone `SIGPROF` found at a reading paid its charge, took the reading, and was stepped on by up to 4,095 instructions, as the seed drew. That needs no log, and all three replays passed.
  But the profile was right only for a loop of about that length, and 0.8 s took up to 7 s of real time. The table has 200 samples of a loop of two equal halves, as first half, second half and reading.

  | rounds in each half | Linux | today | stepped | real time when stepped |
  |---|---|---|---|---|
  | 40 | 77, 67, 56 | 0, 0, 200 | 5, 5, 190 | 2.0 s |
  | 400 | 96, 98, 6 | 0, 0, 200 | 99, 92, 9 | 6.7 s |
  | 4,000 | 104, 94, 2 | 0, 0, 200 | 200, 0, 0 | 6.7 s |

  That blames the code after a reading, which is harder to see through than today's error. A walk could also end in a stub, where no handler can unwind. A fix must stop the thread by time, at a named place,
  and the host's timer is too coarse for a burst of 1 µs.
- **Reproducer:** `reproducers/open/profile-puts-all-time-on-clock-readings.sh`.
