# Stored episodes changed their meaning when partitions began to add up

**Found by** a model that reviewed [that change](second-partition-ends-the-first-silently.md), before any release had it. A queued batch, a finding for `retry` or a `branch.toml` with two
partitions and no `heal` kept the first in force.

| option | why not |
|---|---|
| Insert a `heal` before each partition | It shifts the counts by which forks are placed, can pass the limit of faults, and gives a notice in each branch that had nothing to heal. |
| A flag on the episode for the old rule | Every later release would carry two rules, and a new file could not say the same. |

**Fix.** A partition can say `replace = true`, and version 3 of the format gives that to each partition of an earlier version that can meet another. The rest are left alone, so that a batch
that is submitted again under its name still equals the stored one. `branch.toml` had no version. Its heading now names one, and a heading without one gets the same upgrade.

**Tests.** `a_stored_partition_of_version_2_still_ends_the_one_before_it` reads what 4f9a60a0 wrote, and
`a_partition_replaces_the_others_if_it_says_so_or_an_earlier_version_spelled_it_out` runs it.

**Cost.** One more key. What a stored episode's driver asks for is not in the episode, so its partitions add up. A batch whose meaning differs from its file's now cannot be submitted again under its name.
