# Coverage guides the search

**Problem.** A search kept a branch for new log lines and assertions. A program that logs nothing gave it no signs, so a bug behind four checks on random input was out of reach.
Programs built for Antithesis already report their edges to `libvoidstar.so`.

| option | verdict |
|---|---|
| A call to the kernel at each edge's first hit | Argued. Each would be a record, and a start-up has tens of thousands. |
| Counts in shared memory, and a log there of those that reach a new level | Built. The kernel reads the log at a draw, when the member is idle and at the end of a turn. |

A count has eight levels, and after the last its guard is turned off. A run adds at most 12 new signs from edges, so that one new code path does not crowd out everything else.

## What it gains

`benches/edges.py` plants a bug behind four checks that each pass once in 64 draws. Five seeds, with a debug build on three crowded cores, so trust the branches more than the times.

| program | found | median branches | core-seconds | without edges, one seed |
|---|---|---|---|---|
| C | 5 of 5 | 845 | 12.5 (6.4 to 20.4) | none in 1,677 branches |
| Go | 5 of 5 | 480 | 10.8 (5.4 to 11.9) | none in 950 |
| Java | 5 of 5 | 416 | 14.9 (10.2 to 32.7) | none in 652 |
| C, among the edges of SQLite | 5 of 5 | 2,484 | 59 (31 to 110) | not run |

By arithmetic a blind search needs about 335,000 branches. It was not run that far.
The Go and Java programs make the instrumentor's calls by hand. The real instrumentors were not tried, and the calls that lease an edge were checked only against the SDKs' sources.

## Wrong guesses

- **That a new edge comes right after the lucky draw.** Clang prunes the edge of a check that passed, so the first new edge is that of the next check failing, a draw too late. C was found in 0 of 2 searches (3,270 branches).
  Forking before the previous draw as well gave 5 of 5, in 950.
- **That counts are worth nearly as much as edges.** Java was found in 1 of 5 (3,464 branches), and SQLite in 2 of 5 (3,919, with 90 s for each search where the table's had 170 s).
  Two changes gave the table above, and were not measured apart: a new count weighs 0.03 and not 0.2, and an edge is stamped after the draw that led to it.

## Cost

Instrumented SQLite takes 6% more cluster time than with callbacks that do nothing: 6.61, 5.86 and 6.21 s against 6.23, 5.55 and 5.82, each pair sharing one core. Programs with no instrumentation were not timed.
