# Spread clusters on crowded cores pause for over 1 ms at p99

**Found by** the tester of the known issues, a model.

**How it shows.** Sixty clusters, each over four agents on one machine, had a median p99 of 2.9 ms, on a machine that others loaded too.

**Cause.** A pause that waits for another host's thread lasts as long as that thread waits for a core. [slow-pauses.md](../slow-pauses.md#the-crowd) has the trace.
Moving parts between cores, which 5bf1586 added, was not the cause: with no moves the crowd read 3.1 to 11.5 ms, against 3.1 to 6.3.

**What was tried.** That entry has the rules with their numbers. The best took 300 clusters to 0.49 to 0.85 ms over a minute on an idle machine, and needs a real-time priority.
The leak of stops that made pauses grow is [mended](stepping-slows-every-warp.md).

**Fix.** [Each part of a busy cluster gets a core](../slow-pauses.md#a-core-for-each-part), wakes there, and is urgent after any wait for a peer. Beside a spinning program on each core, the median p99 fell from 0.9 ms to 0.3. That entry has the cost.

**What is left.** A hypervisor that takes over a few percent of the cores' time, an agent with no real-time priority, and any network whose one-way delay is near 1 ms. Callers' clusters that outnumber the cores were not measured. No clock is wrong for it.

**Test.** `room::tests::each_part_of_a_busy_spread_cluster_gets_a_core_and_those_of_paced_ones_share`, which was not seen to fail. The two rules of the agent have only `benches/cross_host.py beats`. `reproducers/open/spread-pauses-pass-a-millisecond.sh` stays for what is left, with six clusters and no time limit, since sixty timed out on slow machines.
