# A search forgot the branches of a lost host

**Found by** a model that tested trunks. An agent was killed after `--for`, with four branches on their way to a crash. They were in no
count, and the search exited 0.

**Cause.** The queue held a search open only for a slot that had failed by itself, and "still running" was whatever clusters existed.

**Fix.** The search's ledger knows which runs have begun. One leaves it only by being heard of, is owed a cluster until then, and counts as
still running. A run that could not follow its recording is run again without it, where any loss at time 0 used to be dropped. A branch that
was cut off is run again with its recording, which keeps a hang that came by chance.

**Test.** `a_branch_or_a_boot_that_has_begun_is_owed_and_counts_until_it_is_heard_of`, and
`a_search_runs_again_what_a_lost_host_or_leader_had_begun` on a farm.

**Cost.** After a loss a search may take up to its overtime longer, and it keeps up to 100 runs that were cut off.

**A failed attempt.** At first an owed branch only held the queue open. Under random kills, 236 branches that had never begun then ran ahead of
32 that were owed, until the deadline. Now the queue passes over jobs that the search no longer wants, and their trunks give up their room.

**A test that failed.** The farm's test first had its victim spin for 5 s. At a load of 130 that took over 15 s, and the search rightly cut it off. It now waits
for a flush of 5 s, with the same faults and the same demand.
