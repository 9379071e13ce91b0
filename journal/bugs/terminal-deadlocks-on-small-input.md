# A terminal deadlocked at 4 KiB of input

**Found by** a model that tried cases from public bug reports. A driver typed to a program that was still printing.

**Cause.** There was only the line discipline's room, and none of the buffers that Linux has before it.

**Fix.** 16 KiB of input wait before the discipline.

**Test.** `typing_runs_ahead_of_the_reader` in `io_terminal_ends.c`.

**Cost.** None that is known. Speed was not measured.

**Failed.** The test first typed 12,000 bytes at once, and that blocked on Linux itself, though the tester had measured room for 20,480. It
types 6,000.
