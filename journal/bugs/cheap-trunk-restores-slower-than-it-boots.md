# A cheap trunk is restored more slowly than it boots

- **Found by:** A tester, which was a model.
- **How it shows:** Seconds for a whole `run`, once each, on three crowded cores with a development build:

  | trunk | `--fresh` | first run | second run |
  |---|---|---|---|
  | 120 members that sleep | 0.7 | 2.1 | 1.7 |
  | 250 forked processes | 1.2 | 4.9 | 2.5 |
  | 1 GiB of memory | 1.8 | 3.1 | 3.3 |
  | 200,000 small files | 6.3 | 13.3 | 4.2 |
  | 300 MB of output | 2.9 | 3.0 | 2.6 |
  | 15,000 connections | 1.2 | 1.6 | 1.2 |
  | 300,000 sleeps | 0.8 | 1.1 | 0.5 |

  On a later build the script's 100 members took 0.6, 1.7 and 0.8 s.
- **Cause:** Every `fork_at` was kept, stored and restored, whatever that cost, and a temporary farm waits for its saves. [Shared boots](../shared-boots.md) likewise took two forks for each episode, however tiny.

## The fix

A rule that goes by real time lets the host's load decide whether two runs have one boot. So each rule applies only where much could be lost. They are in `node/trunks/worth.rs`.

| a trunk is | always, if | otherwise, if its boot took longer than |
|---|---|---|
| stored | that estimate is under 1.5 s | 10 ms a process and 5 ns a byte |
| kept at a `fork_at` | it has up to 150 processes | three forks, at 1.7 ms a process |
| left for a batch's later episodes | it is among the first 100 of a row | three forks, as those have cost |

These are core-milliseconds of a whole `run`, twice each, on three cores under a load of 95. "Before" is the release build of 60a10b8a, and "after" the tests' build with only the first rule.

| trunk | | `--fresh` | first run | second run |
|---|---|---|---|---|
| 100 members that sleep | before | 545, 618 | 1,921, 1,710 | 1,129, 1,183 |
| | after | 577, 538 | 914, 863 | 966, 892 |
| 250 forked processes | before | 945, 1,005 | 1,921, 1,618 | 922, 733 |
| | after | 603, 819 | 837, 891 | 788, 1,246 |
| 512 MiB of random bytes | before | 902, 864 | 3,224, 3,412 | 2,173, 1,915 |
| | after | 1,285, 1,379 | 1,362, 1,462 | 1,397, 1,374 |

We had not expected to need the second rule. But forking 100 members costs as much as booting them, which is the 350 ms that were left.

With it, three later runs of those members took 2.8 and 3.1 s, and three with `--fresh` 3.1 and 2.9 s.

These are seconds for 600 episodes of two `sleep`s, each with a fault at its own time, on the same cores. **They still lose,** by their first hundred trunks and by their pauses at the points.

| | `--fresh` | shared | boots |
|---|---|---|---|
| before | 11.3, 12.6 | 29.8, 23.4 | 15, 12 |
| with a budget of 1.5 s | 13.0, 9.8 | 14.7, 16.7 | 593 |
| **with 100 trunks** | 11.3, 14.4 | 18.6, 19.2 | 448 |

The tests are `stored_trunks::a_trunk_that_boots_sooner_than_it_would_be_saved_and_restored_is_not_stored`, and the one in `worth.rs`. The second rule has none.

## What failed, and what is left

- **A budget of 1.5 s, in place of 100 trunks,** was used up after seven forks on a crowded host. Small batches would then have shared by luck.
- **Noting a restore's time in the catalog** was not built. The first run would still pay for the save, which is the larger part.
- Bytes are counted as if they did not compress. So a large trunk that compresses well, and boots in under 5 s for each GB, is not stored though it might gain.
- A small trunk can still lose up to about 1.5 s.
