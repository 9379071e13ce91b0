# A search dropped its running branches with the leader

**Found by** a model that tested trunks. The controller was killed after `--for`. The search said "4 dropped", and exited 0.

**Cause.** `restart` cleared the jobs under way, though their plans were in the snapshot.

**Fix.** Each of those branches is given out again as an episode of its own, which follows its ancestor as far as it did. It counts as still
running until it is heard of. Branches that had not begun are included, since they may have after the snapshot.

**Test.** `the_branches_that_a_leader_had_under_way_are_run_again_though_the_time_to_look_is_over`, and
`a_search_runs_again_what_a_lost_host_or_leader_had_begun` on a farm.

**Cost.** Those branches share no boot. The snapshot gains fields. A job that was drawn after the last snapshot is forgotten with the time
that it took, which is searched again.
