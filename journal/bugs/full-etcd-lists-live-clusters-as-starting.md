# On a full etcd, `status` listed live clusters as `starting`

**Found by** a tester, a model, with no reproducer.

**How it showed.** Clusters that were running or paused were listed as `starting`.

**Cause.** A farm that can only be read has no link to any host, and a cluster that no host has reported counts as starting.

**Fix.** It lists them as `unreadable`.

**Test.** `a_farm_that_can_only_be_read_does_not_guess_the_state_of_a_live_cluster`.

**Cost.** None.
