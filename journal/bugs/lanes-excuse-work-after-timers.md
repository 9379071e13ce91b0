# In lanes, work after a timer was left off the clock

- **Found by:** The model that made [lanes pay](../lanes-in-step.md#costs): etcd was busy for half as much cluster time in them. We had two guesses, which were warm caches and the rule for cold ones.
- **Cause:** A hand-off of over 16 µs has waited for its core, and the turn after it is [excused its cold caches](timed-tests-fail-on-crowded-cores.md#timers-and-echoes-read-late): all work between a timer and the next reading, up to 100 µs.
  In lanes nobody knew when a hand-off had begun, so it was timed from the end of the member's own last turn. Nearly every turn was then cold, just where caches are warmest.
- **Fix:** Whoever gives a member the turn writes the host's time on its door, in one lane and in several.
- **Test:** `page::tests::a_hand_off_is_timed_from_its_own_start_in_one_lane_and_in_several`. No episode can be the test, since on crowded cores hand-offs are truly slow.

## Telling the two guesses apart

Three members sleep for 1 ms, multiply for 28 µs, read the clock, multiply again and read it again. That touches no memory, so caches cannot matter. Linux would be busy for 56 µs of each round.
These are debug builds on a crowded EPYC VM, one run each, with the mean of a member's later rounds.

| µs | one core | three, before | three, after |
|---|---|---|---|
| a round, beyond its sleep | 52.9, 54.5 | **4.1** | 49.9 |
| between the two readings, which is 28.3 on Linux | 52.7, 54.4 | **3.8** | 49.7 |

So it was the rule. Both readings of the job are within the 54 µs that the manual allows, but an error of that size in every round must not depend on the host's idle cores.
It still depends on a crowded one, where the excuse is wanted.

## etcd

Seven members had one put and one local read every half second. These are medians of the last 150 s, or on Linux of 25 s. Linux ran on the same cores with loopback, tmpfs and `GOMAXPROCS=1`,
so its requests lack a guest's flights and flushes, which are about 0.55 ms of a read and 1.3 ms of a put.

| | runs | put, ms | read, ms | a member's CPU, ms a second | busy, s |
|---|---|---|---|---|---|
| Linux | 2 | 3.0, 3.4 | 1.6 | 16.6 | |
| one core, either build | 12 | 2.4 to 3.5 | 1.3 to 1.7 | 4.0 to 7.2 | 2.4 to 5.0 |
| lanes on four, before | 6 | 2.3 to 3.6 | 1.1 to 1.7 | 4.4 to 8.9 | 2.2 to 5.1 |
| lanes on four, after | 6 | 2.4 to 3.1 | 1.3 to 1.6 | 4.5 to 7.7 | 2.2 to 3.8 |

**This shows neither the halving nor its end.** Other programs kept taking those cores, at a load of about 200, and lanes were forced on them. So how much of etcd's gap was warm caches is still to be measured on idle cores.
It does show that Linux is slower than both, by two to four times in CPU time, so the side that charged less was the wrong one. Real sleeps let its caches go cold, which is [an open bug](short-job-after-a-sleep-reads-short.md).
