# A client's fault hit a spread group at two times

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** `lockstep fault ID wipe db` booted the members of two hosts minutes of cluster time apart.

**Cause.** The leader split the line by shard, since only a member's own shard knows of a miss, and each shard asked for a stop of its own.

**Fix.** One shard asks for the whole line. The leader then asks the others whether it missed there, which costs one more stop each. See [faults that have an id](../fault-identity.md).

**Test.** `a_clients_fault_hits_a_spread_group_at_one_time_and_tells_of_a_miss_on_any_host` in `fault_courses.rs`.
