# Spread clusters on crowded cores pause for over 1 ms at p99

**Found by** the tester of the known issues, a model.

**How it shows.** Sixty clusters, each over four agents on one machine, had a median p99 of 2.9 ms, on a machine that others loaded too.

**Cause.** A pause that waits for another host's thread lasts as long as that thread waits for a core. [slow-pauses.md](../slow-pauses.md#the-crowd) has the trace.
Moving parts between cores, which 5bf1586 added, was not the cause: with no moves the crowd read 3.1 to 11.5 ms, against 3.1 to 6.3.

**What was tried.** That entry has the rules with their numbers. The best took 300 clusters to 0.49 to 0.85 ms over a minute on an idle machine, and needs a real-time priority.
The leak of stops that made pauses grow is [mended](stepping-slows-every-warp.md).

**What is left.** Cores that other work crowds, the seconds in which many clusters boot or end, and any network whose one-way delay is near 1 ms. No clock is wrong for it.

**Test.** `reproducers/open/spread-pauses-pass-a-millisecond.sh`.
