# A start condition that had been met was taken back

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A database was healthy, and then failed three checks while its dependant still waited for a job. The episode failed.

**Cause.** All conditions had to hold at one moment. Compose's `waitDependencies` watches each service only until its condition holds.

**Fix.** Each waiting member remembers the services that have been ready. Replicas must be so together, as in `isServiceHealthy`.

**Test.** `a_condition_that_has_held_stays_met`.

**Cost.** None. Only the build that wrote a part's state reads it.

**What failed, or was rejected.** The first try began to watch once all dependencies had started, as the tester suggested. Compose's newest source, in `waitConditionNode`, watches each from its own start, which is also simpler.

A later tester, a model, called that a false pass: releases of Compose that start services by `InDependencyOrder` look only once all dependencies have started, and fail if one is unhealthy by then. No engine was run. We follow the newest source.
