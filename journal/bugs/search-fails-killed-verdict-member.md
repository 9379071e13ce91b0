# A search failed a right program as "killed and not restarted"

**Found by** a model that tested trunks. A sweep that killed and restarted the verdict member passed under `run`, and failed in a search.

**Cause.** An aimed job's trunk has its ancestor's branch name, so the world took it for a branch and did not look at its own branches'
restarts.

**Fix.** `World::is_branch` says that it was forked for one of this episode's branches.

**Test.** `a_trunk_with_an_earlier_branchs_name_waits_for_its_own_branches_restarts`.

**Cost.** None.
