# A search dropped its running branches with the leader

**Found by** a model that tested trunks. The controller was killed after `--for`. The search said "4 dropped", and exited 0.

**Cause.** `restart` cleared the jobs under way, though their plans were in the snapshot.

**Fix.** Each that had begun is given out again as an episode of its own, which follows its ancestor as far as it did. It counts as still
running until it is heard of.

**Test.** `the_branches_that_a_leader_had_under_way_are_run_again_though_the_time_to_look_is_over`, and
`a_search_runs_again_what_a_lost_host_or_leader_had_begun` on a farm.

**Cost.** Those branches share no boot. The snapshot gains fields. A branch that began after the last snapshot is forgotten with the time
that it took, which is searched again.

**A failed attempt.** At first every plan in the snapshot was run again, since any may have begun after it. But a farm may hold hundreds of
jobs that wait. One search of a right program in 12 under random kills had 1,694 plans left at its deadline, and exited 3.

**Can a forgotten branch hide a failure?** By reading, not one that anybody was told of. Callers see only stored snapshots, and a snapshot has the counts, the findings and the time used
as of one moment. The search goes on as one that had not yet begun that branch. It may draw others, and exit 0 on those.
