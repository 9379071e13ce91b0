# The operator could not keep a fork of a team's cluster

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** `fork` said that the copy had been removed, and an owned copy went though each renewal got 200.
- **Cause:** A copy is its source's team's, and claims and renewals heeded only the caller's own team.
- **Mended:** Whoever may change a cluster may claim it. An owner of another team is stored as `NAME@TEAM`, which no name can be, and only that team renews it.
- **Not chosen:** If the operator renewed every owner of a name, it would keep a dead job's clusters of any team that chose the same.
- **Test:** `teams::the_operator_keeps_its_forks_of_a_teams_cluster`.
