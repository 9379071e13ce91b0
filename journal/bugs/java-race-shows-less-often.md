# Java's race showed in a tenth fewer runs than at 4f9a60a0

- **Found by:** `benches/races.py`, in [the work on seals](../seals.md#races-and-time-outs). No release had it.
- **It is real:** Three series gave 634 of 721 runs at 4f9a60a0, and 579 later. Most runs have only one or two races, so a few less in all leave many with none.
- **The likely cause:** The rules for splits were the same. But the program's 3,000 rounds took 238 ms of cluster time at 4f9a60a0, and take 318 now, since [every step is timed](../every-step-is-timed.md).
  A round is 30 µs of work and a sleep of 75, so 318 is right, and crowded Linux took 515. A try is vain unless the other thread is due within the work, which is now 28% of a round where it was 38%.
  We did not put the old clock back to prove that.
- **Where the budget went:** In a trace of twelve runs, the racing threads had 340 tries that met no split, 26 splits after a few steps, and 6.4 at a named place, of 2.4 ms each. Only 2.6 of those were in compiled code, where the window is.
- **Fix:** Steps have become cheaper since 4f9a60a0, and the budgets were [charged for that saving](../counted-places.md) so that it went to speed. With several CPUs, splits for races and locks now keep it.
- **Cost:** By that trace, up to a fifth of those budgets, or about 1% of such a member's CPU time. It was not measured.
- **Not tried:** A higher least credit, which is the purse that finds least here, and any rule that favours generated code, which would be tuning to this program.
- **Test:** None in CI, since it takes hundreds of runs to tell.

Each cell has the runs with a race, and then all their races. Each run had one core of a crowded EPYC VM, and the builds of a row took turns.

| seeds | 4f9a60a0 | 159198b6 | 159198b6, debug | mended, debug |
|---|---|---|---|---|
| 320 to 439 | 95, 186 | 92, 188 | | |
| 0 to 200 | 177, 435 | 161, 384 | | |
| 0 to 200 | | | 157, 348 | **174**, 475 |
| 800 to 999, which were new | 165, 384 | | | **179**, 514 |

## Races in lanes

`races.py --lanes` adds two members that only compute. These are debug builds with the fix, and lanes were forced on three cores that other programs used too. All three time-outs won 20 of 20 on both sides.

| runs with a race | of | alone | in lanes |
|---|---|---|---|
| C threads; one CPU; processes; `count++` | 20 | 20; 14; 20; 19 | 19; 16; 20; 20 |
| Go; brief | 20 | 20; 7 | 20; 9 |
| Python threads; processes | 20 | 15; 20 | 14; 20 |
| **Python, brief** | 70 | 42 | **29** |
| **Java** | 70 | 63 | **37** |

Beside the same members on one core, Java had 20 of 25. A trace of twenty runs on each side showed no rule that differs. But in lanes a named place cost about half as much again, and budgets are in the host's time, so they bought fewer.
We could not tell whether that came from lanes or from those cores' other users. Nothing was changed for it.
