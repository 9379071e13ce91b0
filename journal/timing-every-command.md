# Timing every command and route

`benches/commands.py` timed about twenty commands, and no route. It now times the rest, the page's views and the Python client, and fails if `--help` or the OpenAPI description has one that it did not run.
`controller` and `agent` are timed as `up`, and the two WebSockets as `exec` and `forward`. Of the Python client it leaves out methods that only pass flags to a command or word a fault.

These are single runs, or medians of up to five, of a release build on four cores of an EPYC with **a load of about 200.** Two runs of one command differed by up to three times, so the tables find outliers and no more.

| ms | small | a million warps | 1 GB of output | 250 members |
|---|---|---|---|---|
| `run`; `replay` | 350; 310 | 610; 1,100 | 10,400; 6,400 | 5,700; 3,200 |
| `logs` of a folder; with `--since` | 14; 13 | 11; 13 | 4,400; 360 | 37; 37 |
| `logs` of a live cluster; with `--since` | 39; 31 | 29; 27 | 6,300; 430 | 79; 78 |
| `logs --since` once it has ended | 33 | 21 | 2,400 | 180 |
| `explain`; `timeline` | 63; 69 | 21; 26 | 9; 5,000 | 42; 59 |
| `start --until`; `resume --until` | 210; 39 | 150; 960 | 63; 820 | 4,500; 26 |
| `fork`; `rm` of the copy | 74; 34 | 47; 16 | 28; 2,000 | 2,700; 160 |
| `save`; `start` of that | 170; 210 | 82; 78 | 5,900; 3,700 | 6,000; 2,000 |
| `drain --wait` | 230 | 320 | 1,100 | 6,700 |
| `warps`; `collect ID` | 29; 33 | 500; 26 | 19; 1,300 | 24; 91 |
| the slowest of `status`, `core`, `cp`, `exec`, `hold`, `fault` and `pause` | 85 | 46 | 42 | 120 |
| the slowest route for a status, a record, a hold, a fault or a pause | 4 | 7 | 2 | 10 |
| an episode's page; a search of its log | 14; 8 | 5; 7 | 10; 510 | 95; 76 |
| Python: `logs`; `warps` | 5; 7 | 8; 1,100 | 21,800; 6 | 14; 4 |

| input | ms |
|---|---|
| 1,000 mocks, 32,000 clusters, 5,000 batches and tokens, 1,000 teams | `status` 400, and 2,500 in Python; `backup` 2,000; every other list, view and change under 90 |
| 2,000 real clusters | a `fork` of 500, 3,500; `drain --wait` of one host in four, 10,100; `status` 320; `rm` of all, 1,800 |
| 10,000 results | `collect` 16,200, and 3,200 with `--brief`; all verdicts 1,200; `failures` 9, and 130 of a folder; views under 6; `backup` 4,800; `restore` 7,200 |
| 100,000 files | `check` 7,400, with about 3,000 of CPU time; `run --detach` 15,400 |
| a Compose file of 249 services, each depending on all before it | `check` 1,500 |
| a small failure | `search --first` 710; `shrink` 200; `retry` 1,000; `why` 1,300 |

**Not run:** 100,000 results, which these cores would have needed 20 minutes to make, and the last row's commands on a large input.

## What was mended

| | before, ms | after |
|---|---|---|
| `rm` of 2,000 clusters sent one request at a time, each waiting for a commit. It sends 32, and goes on past an id that is refused. | 14,100 | 1,800 |
| `logs --since` of a folder built and merged every early line. The reader now passes over a buffer at a time. | 1,850 | 360 |

## What was left

- Python takes 2 µs to make each of ten million lines an object.
- `logs --since` of an ended cluster unpacks its whole output first.
- `restore` waits out a lease of 4 s, even in a new folder.
- A wrong lead: `cancel` took 5 s on the full farm, because the mocks ignored the order to stop.
