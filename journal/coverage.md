# Coverage guides the search

**Problem.** A search kept a branch for new log lines and assertions. A program that logs nothing gave it no signs, so a bug behind four checks on random input was out of reach.
Programs built for Antithesis already report their edges to `libvoidstar.so`.

| option | verdict |
|---|---|
| A call to the kernel at each edge's first hit | Argued. Each would be a record, and a start-up has tens of thousands. |
| Counts in shared memory, and a log there of those that reach a new level | Built. The kernel reads the log at a draw, when the member is idle and at the end of a turn. |

A count has eight levels, and after the last its guard is turned off. A run adds at most 12 new signs from edges, so that one new code path does not crowd out everything else.

## What it gains

`benches/edges.py` plants a bug behind four checks that each pass once in 64 draws. Five seeds each, with the release build of 159198b6 on one crowded core. Times are core-seconds for one search.

| program | found | median branches | median time | without edges: found | after | all five, over that median |
|---|---|---|---|---|---|---|
| C | 5 of 5 | 684 | 7.2 (3.6 to 11.3) | 0 of 5 | 85 (67 to 98) | over 50 |
| Go | 5 of 5 | 689 | 9.2 (5.7 to 15.9) | 0 of 5 | 61 (52 to 67) | over 30 |
| Java | 5 of 5 | 532 | 14.4 (9.7 to 55.2) | 0 of 5 | 110 (86 to 133) | over 35 |
| SQLite, a real program of over 100,000 lines | 5 of 5 | 2,249 | 42 (15 to 107) | 0 of 5 | 411 (316 to 436) | over 45 |

The blind searches were bounded in real time, and got less of their core than planned: seed for seed, only C's ran over ten times as long. But blind branches are independent, so the five add up.
No find in 30 times the guided median puts the blind mean above ten times that, at 95%. By arithmetic a blind search needs about 335,000 branches.

The Go and Java programs make the instrumentor's calls by hand. The same gates through Antithesis's own Go instrumentor 0.9.0 and SDK were found in 5 of 5, in 307 to 1,586 branches, and its table of symbols was read.
That tool was built against Debian's older `x/tools`, with two lines changed, and its later step of cataloguing crashed. The Java instrumentor was not tried.

## Wrong guesses

- **That a new edge comes right after the lucky draw.** Clang prunes the edge of a check that passed, so the first new edge is that of the next check failing, a draw too late. C was found in 0 of 2 searches (3,270 branches).
  Forking before the previous draw as well gave 5 of 5, in 950.
- **That counts are worth nearly as much as edges.** Java was found in 1 of 5 (3,464 branches), and SQLite in 2 of 5 (3,919, with 90 s for each search where the table's had 170 s).
  Two changes gave 5 of 5 in both, and were not measured apart: a new count weighs 0.03 and not 0.2, and an edge is stamped after the draw that led to it.

## Cost

Instrumented SQLite takes 6% more cluster time than with callbacks that do nothing: 6.61, 5.86 and 6.21 s against 6.23, 5.55 and 5.82, each pair sharing one core. Programs with no instrumentation were not timed.

The Redis hunt, at 60a10b8a and at 159198b6 side by side on one core: 16.53 and 16.52 core-seconds for the same 13 runs, and 6.35 and 6.19 for 2. With a third seed only the newer found the failure in time. That is a small sample, and the other hunts were not timed.

## A test that was wrong

`a_compilers_guards_lead_a_search_through_twelve_draws` wanted over 12 of 14 edges, and failed in 3 runs of 12, with 8, 11 and 12. Twelve edges are of a gate failing, and a search need never fail a late gate that it passed at its first try.
In ten searches by hand only late gates' edges were missing, and the count by file always equalled the search's own. The test now wants that equality, from `collect`.
