# `collect ID` takes a shrunk run for the whole plan

- **Found by:** A tester of [the whole plan](../whole-plan.md), a model.
- **How it shows:** A shrunk finding is fetched by its id. `retry` of that folder says `fixed` of half a fix, where the finding's own folder gives `still_fails`. A replay, and a trunk that failed before its fork, get such a plan too.
- **Cause:** `collect` wrote the episode as it ran to `plan.json` unless this same command had submitted a replay.
- **Fix:** One function finds the plan, by the run's batch. A search's run gets its finding's plan, a replay gets none, and a run with no branch gets its own faults only if its verdict shows that it is no trunk.
- **Test:** `retries::a_run_that_is_fetched_by_its_id_has_its_whole_plan_or_none`.
